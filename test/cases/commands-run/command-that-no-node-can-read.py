#!/usr/bin/env python3
"""One command makes a request that no node can decode. Links close, the host changes, and other apps' writes fail.

Usage: FILE ATOLL_BINARY [--control] [--stock]

Promises: A53 (past a limit a command gets ERR), B12 and A10 (no refusals without a fault, and for 5 s at most), B1.
Trigger: plain use. An app on the standby sends ATOLL.ONCE id ATOLL.EXEC with 146 SMOVE and 2 INCR, which is within every
  stated limit, and sends it again under its ID after each UNCERTAIN, as the manual says. With --stock it sends ATOLL.STOCK
  with a site's name of 64 KiB instead. The control has one INCR fewer, or a name of 60 KiB.
Cause: transaction.add (internal/api/server/transaction.go) allows record.MaxOps ops, and record.Once then adds a Guard.
  checkKeys (ops.go) measures Value only for kinds above Open, so not for a Supply. conn.start (writes.go) checks neither.
  readBundle (internal/island/order/messages.go) and readJob (internal/role/cache/messages.go) call such a request malformed,
  so the receiver closes the link. The requester sends it again by each new route until its deadline, which closes those too,
  and all its node's later writes wait behind it.
Fix: in conn.start, answer ERR if len(ops) > record.MaxOps or if Op.Check fails for any op.
Seen: in every run.
"""

import sys

from lib.three import Bystander, brief, logged, three
from lib.byhand import judge
from lib.case import now, sleep
from lib.resp import Conn


def test(world, control):
    nodes = three(world)
    if "--stock" in sys.argv:
        command = ["ATOLL.STOCK", "beds", "n" * (60 << 10 if control else 64 << 10), 5]
    else:
        command = ["ATOLL.EXEC", *[w for i in range(146) for w in (4, "SMOVE", "waiting", "admitted", i)], 2, "INCR", "rounds"]
        command += [] if control else [2, "INCR", "changes"]
    app, others, before = Conn(nodes[1].resp, 30), [Bystander(n) for n in nodes], logged(nodes[:1], "host changed")
    end, tries = now() + 15, 1
    while (unsettled := str(reply := app("ATOLL.ONCE", "move-1", *command)).startswith(("UNCERTAIN", "TRYAGAIN"))) and now() < end:
        tries += 1
        sleep(0.01)
    text = "; ".join(o.stop() for o in others)
    closed, changes = logged(nodes, "unreadable message"), logged(nodes[:1], "host changed") - before
    return unsettled or closed > 0, (
        f"expected a result or ERR, and no harm to others; try {tries} got {brief(reply)!r}, {closed} links were closed, "
        f"the host changed {changes} times, and other apps' writes on {text}"
    )


judge(test)
