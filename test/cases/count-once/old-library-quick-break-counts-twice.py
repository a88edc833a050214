#!/usr/bin/env python3
"""An increment that is resent after a quick break must not count twice, also if its library does not name itself.

It is quick-reset-resend-counts-twice.py, with that one change. Usage: FILE ATOLL [--control].
"""

import os
import runpy
from pathlib import Path

os.environ["UNNAMED"] = "1"
runpy.run_path(str(Path(__file__).with_name("quick-reset-resend-counts-twice.py")))
