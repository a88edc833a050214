#!/usr/bin/env python3
"""On a keeper, a write that can never run gets TRYAGAIN, and takes the good writes of its pipeline with it at every try.

Usage: FILE ATOLL_BINARY [--control]

Promises: docs/commands.md (in a pipeline "each has its own outcome"; TRYAGAIN means pause and send again), A74, B12.
Trigger: plain use, on a keeper. One pipeline has SET a 1, DEL old beds (where beds is a stock) and INCR b. Another has only
  good writes: SET of 30 kB to a new key, and 100 EXPIRE of it; that one is refused only at its first try. The control sends
  the same commands one at a time.
Cause: conn.board (internal/api/server/writes.go) puts pipelined writes in one request, and the host refuses a request whole
  (OnStock, Oversized). conn.answerWrite words that as TRYAGAIN unless the command was alone. A resent pipeline is packed the
  same way. A cache sends each write alone, and answers rightly.
Fix: when a shared request is refused for a final reason, start its commands again one to a request.
Seen: in every run.
"""

from lib.three import three
from lib.byhand import judge
from lib.case import sleep
from lib.resp import Conn


def test(world, control):
    keeper = three(world)[1]
    keeper.ask("ATOLL.STOCK", "beds", "", 5)
    app, lines, broken = Conn(keeper.resp), [], False
    for name, commands in {
        "SET, DEL of a stock and INCR": [["SET", "a", 1], ["DEL", "old", "beds"], ["INCR", "b"]],
        "SET and 100 EXPIRE": [["SET", "session", "v" * 30000], *[["EXPIRE", "session", 1000 + i] for i in range(100)]],
    }.items():
        counts = []
        for _ in range(5):
            replies = [app(*c) for c in commands] if control else app.pipeline(commands)
            counts.append(sum(str(r).startswith("TRYAGAIN") for r in replies))
            sleep(1.3)
        broken = broken or all(counts)
        lines.append(f"{name}: {counts} of {len(commands)}")
    return broken, "expected each write's own outcome; TRYAGAIN in five tries over 6 s: " + "; ".join(lines)


judge(test)
