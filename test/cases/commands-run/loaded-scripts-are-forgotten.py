#!/usr/bin/env python3
"""A node forgets a script from SCRIPT LOAD once 1 to 2 MiB of others have been loaded since its last use.

Usage: FILE ATOLL_BINARY [--control]

Promises: docs/commands.md ("Each node remembers the scripts that it was given until it restarts"), A51.
Trigger: plain use. One app loads its script at start. Another loads 250 of 10 kB. The first's transaction of DECRBY and EVALSHA
  is then half applied, since the script gets NOSCRIPT. In the control the other app loads 25.
Cause: scripts.loaded (internal/api/server/scripts.go) is a shelf (cursors.go), which drops its older half at 1 MiB.
Fix: refuse SCRIPT LOAD past a stated limit, or state in the manual that scripts can be dropped.
Seen: in every run.
"""

from pathlib import Path

import lib.case
from lib.three import three
from lib.byhand import judge
from lib.resp import Conn


def test(world, control):
    app = Conn(three(world)[1].resp)
    name = app("SCRIPT", "LOAD", "return redis.call('INCRBY', KEYS[1], ARGV[1])")
    for i in range(25 if control else 250):
        app("SCRIPT", "LOAD", f"return {i} --" + "x" * 10000)
    reply = app.pipeline([["MULTI"], ["DECRBY", "water", 5], ["EVALSHA", name, 1, "tank", 5], ["EXEC"]])[-1]
    promised = "that it was given until it restarts." in (Path(lib.case.__file__).parents[3] / "docs/commands.md").read_text()
    return promised and reply != [-5, 5], f"expected [-5, 5]; got {reply}"


judge(test)
