#!/usr/bin/env python3
"""A transaction of 100 commands, 100 keys and 12 KiB is refused for passing "1024 commands, 1024 keys and 196608 bytes".

Usage: FILE ATOLL_BINARY [--control]

Promises: A53 (no early refusal), A51.
Trigger: plain use. MULTI with 100 HSET of ten fields each, which is what a default pipeline of redis-py sends to save 100
  records. Likewise 513 SADD of one member, 342 RENAME or 147 SMOVE. The control sends half as many of each.
Cause: transaction.add (internal/api/server/transaction.go) compares the number of internal ops with record.MaxOps. A command
  on a collection has one for the key and one for each member, RENAME has three, and SMOVE seven. Neither docs/commands.md
  nor the error says that members count.
Fix: allow more ops in a request, or state the true limit in the manual and in errTransactionTooLarge.
  The case takes a refusal that speaks of members, fields, steps or operations for a clear one.
Seen: in every run.
"""

import re

from lib.three import three
from lib.byhand import judge
from lib.resp import Conn, Refusal


def test(world, control):
    app, share, wrong = Conn(three(world)[1].resp), 2 if control else 1, []
    for name, commands in {
        "HSET of ten fields": [["HSET", f"patient:{i}", *[w for f in range(10) for w in (f"field{f}", "value")]] for i in range(100 // share)],
        "SADD of one member": [["SADD", "seen", i] for i in range(513 // share)],
        "SMOVE": [["SMOVE", "waiting", "admitted", i] for i in range(147 // share)],
    }.items():
        refusals = [r for r in app.pipeline([["MULTI"], *commands, ["EXEC"]]) if isinstance(r, Refusal)]
        if refusals and not re.search("member|field|step|operation", refusals[0]):
            wrong, reason = [*wrong, f"{len(commands)} {name}"], refusals[0]
    return bool(wrong), "expected transactions within the stated limits to run; " + (f"{', '.join(wrong)} each got {reason!r}" if wrong else "they did")


judge(test)
