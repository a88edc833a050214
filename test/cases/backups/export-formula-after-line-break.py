#!/usr/bin/env python3
"""In an exported CSV file, users' text stays text, also where the spreadsheet splits at semicolons (cli.md).

Usage: python3 FILE ATOLL_BINARY [--control]. The control puts the same text after a semicolon, not a line break.
"""

import csv
import os

from lib.byhand import judge
from lib.case import SetupError


def main(world, control):
    a, _ = world.mesh("ab")
    gap = ";" if control else "\n"
    for i, formula in enumerate(["=1+1", "+1+1", "-2+3", "@SUM(1+1)"]):
        a.ask("SET", "note:%d" % i, "Needs water" + gap + formula + "\nthanks")
    if a.cli("export", "notes.csv").returncode:
        raise SetupError("the export failed")
    live = []
    for separator in ",;\t":
        with open(os.path.join(world.dir, "notes.csv"), encoding="utf-8-sig", newline="") as file:
            live += [(separator, cell) for row in csv.reader(file, delimiter=separator) for cell in row if cell[:1] in tuple("=+-@")]
    return bool(live), "cells that start as a formula, by separator: %s" % (live or "none")


judge(main, http=True)
