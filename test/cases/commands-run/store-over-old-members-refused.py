#!/usr/bin/env python3
"""ZUNIONSTORE or RENAME of 5,000 members (750 kB) works once, and is refused when the target has those members already.

Usage: FILE ATOLL_BINARY [--control]

Promise: A53 (a command may copy 10,000 members or 1 MiB; no early refusal).
Trigger: plain use. An app builds a ranking anew and puts it in the place of the last one. In the control the target is new.
Cause: sequencer.runOnRow (internal/island/order/rows.go) logs a tidyRow for each member that the target had, and then the new
  row. So the request has twice the entries that maxMovedBytes (queries.go) allows for, and passes maxEncodedBytes.
Fix: leave out the tidy entry when a Set follows and it has no loser, or state that replaced members count against the limit.
Seen: in every run.
"""

from lib.three import brief, save, three
from lib.byhand import judge
from lib.case import SetupError, sleep
from lib.resp import Conn


def test(world, control):
    app, key = Conn(three(world)[1].resp), "ranking:weekly:north-district:all"
    save(app, [["ZADD", "draft", *[w for i in range(f, f + 250) for w in (1799440627900 + i, f"{i:0150}")]] for f in range(0, 5000, 250)], 2)
    if (first := app("ZUNIONSTORE", key, 1, "draft")) != 5000:
        raise SetupError(first)
    sleep(1)
    stored = app("ZUNIONSTORE", key + "2" * control, 1, "draft")
    sleep(1)
    renamed = app("RENAME", "draft", key + "3" * control)
    return (stored, renamed) != (5000, "OK"), f"expected 5000 and OK, as the first time; got {brief(stored)!r} and {brief(renamed)!r}"


judge(test)
