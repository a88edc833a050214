#!/usr/bin/env python3
"""In an exported CSV file, users' text stays text, also where the spreadsheet splits at semicolons (cli.md).

Usage: python3 FILE ATOLL_BINARY [--control]. The control puts the same text after a semicolon, not a line break.
"""

import csv
import os
import signal
import subprocess
import sys

from lib.ops import SetupError, World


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


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with World(sys.argv[1]) as world:
            broken, line = main(world, "--control" in sys.argv[2:])
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print("SET-UP FAILED: %s" % error)
        sys.exit(2)
    print(("BROKEN: " if broken else "HELD: ") + line)
    sys.exit(1 if broken else 0)
