#!/usr/bin/env python3
"""One transaction on collections holds the host's loop for seconds. Another node takes over, and each retry stalls that one.

Usage: FILE ATOLL_BINARY [--control] [--pattern]

Promises: A53 (past a limit, a quick ERR), A10 (every command is answered in 2.5 s), B12 (no refusals without a fault).
Trigger: plain use. MULTI has 6 SUNIONSTORE of 10,000 members, 1,000 ZCARD of small keys, and 4 more SUNIONSTORE, which make
  it too large. The app sends it three times, and again after TRYAGAIN or UNCERTAIN for up to 15 s. With --pattern it is
  a script of 100 SSCAN with a pattern of 2 kB over members of 4 kB.
  The control has sets of 100 members, or a short pattern.
Cause: sequencer.draftOf (internal/island/order/queries.go) walks every pending state for each key that a request looks at,
  here 1,000 x 60,000, and nothing charges for that. payFor puts no limit on a transaction's steps, and runWhole (ahead.go)
  runs one that is too large twice. For --pattern, run.scan (internal/data/collection/run.go) charges at most pageWork for a
  name, whatever matching it costs.
Fix: index the pending rows by their collection; end a request once inRequest passes a bound, as a script's does; skip the
  second run if the first met no old data; charge a scan its whole cost before it matches.
Seen: in every run on two cores. The host changed 2 to 13 times, and other apps saved nothing for 2 to 18 s.
"""

import sys

from lib.three import Bystander, brief, logged, save, three
from lib.byhand import judge
from lib.case import now, sleep
from lib.resp import Conn


def test(world, control):
    nodes = three(world)
    app = Conn(nodes[2].resp, 30)
    if "--pattern" in sys.argv:
        save(app, [["SADD", "s", "a" * 4090 + str(i)] for i in range(100)], 10)
        commands = [["EVAL", "for i = 1, 100 do redis.call('SSCAN', KEYS[1], 0, 'MATCH', ARGV[1]) end", 1, "s", "*" + "a" * (2 if control else 2000) + "b"]]
    else:
        save(app, [["SADD", "s", *range(i, i + 100)] for i in range(0, 100 if control else 10000, 100)], 10)
        save(app, [["ZADD", f"z{i}", 1, "m"] for i in range(1000)])
        stores = [["SUNIONSTORE", f"d{i}", "s"] for i in range(10)]
        commands = [["MULTI"], *stores[:6], *[["ZCARD", f"z{i}"] for i in range(1000)], *stores[6:], ["EXEC"]]
    sleep(1)
    others, before, end, replies, slowest = [Bystander(n) for n in nodes], logged(nodes[1:2], "host changed"), now() + 15, [], 0
    while now() < end and (len(replies) < 3 or str(replies[-1]).startswith(("UNCERTAIN", "TRYAGAIN"))):
        sent = now()
        replies.append(app.pipeline(commands)[-1])
        slowest = max(slowest, now() - sent)
        sleep(0.1)
    sleep(3)
    text, changes = "; ".join(o.stop() for o in others), logged(nodes[1:2], "host changed") - before
    return changes > 0 or any(o.errors or o.gap > 2.5 for o in others), (
        f"expected a quick result or ERR, and no harm to others; {len(replies)} tries took up to {slowest:.1f} s, the last got {brief(replies[-1])!r}, "
        f"the host changed {changes} times, and other apps' writes on {text}"
    )


judge(test)
