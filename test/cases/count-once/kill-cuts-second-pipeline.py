#!/usr/bin/env python3
"""A pipeline that a kill cuts between two parts must count no increment twice.

It is stop-cuts-second-pipeline.py, with that one change. Usage: FILE ATOLL [--control].
"""

import os
import runpy
from pathlib import Path

os.environ["KILL"] = "1"
runpy.run_path(str(Path(__file__).with_name("stop-cuts-second-pipeline.py")))
