#!/usr/bin/env python3
"""An import takes a row for a header, or a header for a row, saves wrong keys and exits with 0.

The control gives files that differ in one cell.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import json
import sys
from pathlib import Path

from lib.byhand import World
from lib.case import CONTROL, conclude

EXPORT = "\ufeffkey,value,atoll_escape\n"


def test():
    word, cut, extra, title = ("worth", "13,\n", "", "") if CONTROL else ("value", "", ",", "Ward report,June\n")
    files = {
        "a row with both words": (f"key,value,note\nsort,key,{word}\nsouth,13,full\n", dict(sort="key", south="13")),
        "a cut export and a whole one": (f"{EXPORT}north,{cut}{EXPORT}south,13,\n", dict(north="13", south="13")),
        "an export and a sheet with an empty column": (f"{EXPORT}north,12,\nvalue,key{extra}\n13,south{extra}\n", dict(north="12", south="13")),
        "two files with titles": (f"Ward report,May\nkey,value\nnorth,12\n{title}key,value\nsouth,13\n", dict(north="12", south="13")),
    }
    with World(sys.argv[1], http=True) as world:
        a, _ = world.mesh("ab")
        wrong = 0
        for i, (name, (text, want)) in enumerate(files.items()):
            Path(world.dir, "in.csv").write_text(text, "utf-8")
            done = a.cli("import", "in.csv", "--add-prefix", f"{i}:")
            rows = map(json.loads, a.cli("export", "--prefix", f"{i}:", "--format", "jsonl").stdout.splitlines())
            got = {row["key"][2:]: row["value"] for row in rows}
            wrong += (bad := got != ({} if done.returncode else want))
            print(f"{name}: exit {done.returncode}, saved {got}{'  <- wrong' * bad}")
        return wrong > 0, f"{wrong} of {len(files)} files were saved wrongly"


if __name__ == "__main__":
    conclude(test)
