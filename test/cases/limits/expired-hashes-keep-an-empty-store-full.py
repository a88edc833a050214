#!/usr/bin/env python3
"""With every node present, an expired key must keep only its name and about 35 bytes.

Promises: O80, and merging.md ("A deleted or expired key keeps its name and about 35 bytes"; A43).
Trigger: plain use. Under 1,000 large fields fill a store, and their hashes expire. DBSIZE is 0, so there is nothing to delete, but every
new key is refused with "the store is full; delete keys". By the code, that lasts 10 minutes. The control uses strings.
Cause: the rows of an expired collection keep their values until the floor rises (Head.Awaits, internal/data/record/row.go), and
Reclaimer.countMarkers (internal/island/reclaim/reclaim.go) starts rounds by their number, whatever their size.
Suggested fix: start rounds at once when the store is tight and has hidden rows, or count their bytes.
Showed: 3 of 3 runs.
"""

import os

from lib.stores import bulk, info
from lib.byhand import judge
from lib.case import SetupError, need, within
from lib.resp import Conn


def test(world, control):
    a, _ = world.mesh("ab", "--max-store-mib", "16")
    app, keys = Conn(a.resp), [f"upload:{i}" for i in range(400)]
    replies = [app("SET", k, os.urandom(60000)) if control else app("HSET", k, "photo", os.urandom(60000)) for k in keys]
    if "store is full" not in str(replies[-1]):
        raise SetupError("the store did not fill")
    bulk(a, [("PEXPIRE", k, 100) for k in keys])
    need(5, "nothing expired", lambda: a.ask("DBSIZE") == 0)
    room = within(40, lambda: a.once("SET", "beds", 40) == "OK", every=0.5)
    return not room, f"expected room within 40 s of DBSIZE 0; the store has {int(info(a)['used_memory']) >> 20} MiB, and SET gives {a.once('SET', 'beds', 40)!r:.30}"


if __name__ == "__main__":
    judge(test)
