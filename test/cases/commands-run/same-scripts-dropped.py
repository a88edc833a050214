#!/usr/bin/env python3
"""Scripts that count through a library and leave without their replies must all count, also if they send the same bytes.

It is library-unawaited-increments-dropped.py, with that one change. Usage: FILE ATOLL [--control].
"""

import os
import runpy
from pathlib import Path

os.environ["SAME_SCRIPT"] = "1"
runpy.run_path(str(Path(__file__).with_name("library-unawaited-increments-dropped.py")))
