#!/usr/bin/env python3
"""A plain SET that a proxy holds must not replace the app's next saved write, also if that went to another node.

It is proxy-held-write-replaces-later.py, with that one change. Usage: FILE ATOLL [--control].
"""

import os
import runpy
from pathlib import Path

os.environ["NEXT_NODE"] = "a-1"
runpy.run_path(str(Path(__file__).with_name("proxy-held-write-replaces-later.py")))
