#!/usr/bin/env python3
"""An import reads a CSV file as cli.md says, or refuses it and writes nothing.

Usage: python3 FILE ATOLL_BINARY [--control]. The control gives the same rows in whole, plain files.
"""

import json
import os

from lib.byhand import judge


def main(world, control):
    a, _ = world.mesh("ab")
    want = {"north": "12", "south": "1250"}
    for key, value in want.items():
        a.ask("SET", key, value)
    a.cli("export", "whole.csv")
    export = open(os.path.join(world.dir, "whole.csv"), "rb").read()
    files = {
        "an export cut short in its last value": export[: export.rindex(b"50")],
        "CR CR LF, as Python's csv module writes on Windows": b"key,value\r\r\nnorth,12\r\r\nsouth,1250\r\r\n",
        "two files joined, with the columns in another order": b"key,value\nnorth,12\nvalue,key\n1250,south\n",
        "a file joined to an export": export[: export.index(b"south")] + b"key,value\nsouth,1250\n",
    }
    misread = 0
    for i, (name, data) in enumerate(files.items()):
        with open(os.path.join(world.dir, "in.csv"), "wb") as file:
            file.write(export if control else data)
        prefix = "case%d:" % i
        done = a.cli("import", "in.csv", "--add-prefix", prefix)
        rows = map(json.loads, a.cli("export", "--prefix", prefix, "--format", "jsonl").stdout.splitlines())
        got = {row["key"][len(prefix) :]: row["value"] for row in rows}
        good = got == ({} if done.returncode else want)
        misread += not good
        print("%s: exit %d, notes %r, saved %s%s" % (name, done.returncode, done.stderr, got, "" if good else "  <- wrong"))
    return misread > 0, "%d of %d files were saved with wrong keys or values" % (misread, len(files))


judge(main, http=True)
