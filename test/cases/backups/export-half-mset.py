#!/usr/bin/env python3
"""An export must not hold half of an MSET that was saved while it ran.

Usage: FILE ATOLL [--control]. The control saves the MSET before the export.
"""

import csv
import os
import subprocess

from lib.byhand import World, judge
from lib.case import ENV, SetupError


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab")
    for first in range(0, 60000, 200):
        a.ask("MSET", *[word for i in range(first, first + 200) for word in (f"pos:{i:06}", os.urandom(32).hex())])
    before = 2 if control else 1
    a.ask("MSET", "free", before, "used", before)
    with subprocess.Popen([world.binary, "export", "--resp", f"127.0.0.1:{a.resp}"], stdout=subprocess.PIPE, text=True, env=ENV) as export:
        assert export.stdout
        # The reader sets the pace, so the export is between the two keys.
        text = export.stdout.read(200000)
        a.ask("MSET", "free", 2, "used", 2)
        text += export.stdout.read()
    values = {row[0]: row[1] for row in csv.reader(text.splitlines())}
    if export.returncode or not {"free", "used"} <= values.keys():
        raise SetupError("the export failed")
    return values["free"] != values["used"], f"the two keys were always equal, and the export has {values['free']} and {values['used']}"


judge(main)
