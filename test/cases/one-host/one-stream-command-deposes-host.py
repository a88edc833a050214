#!/usr/bin/env python3
"""One stream command still deposes the host, since the warning of a long turn leaves only after that turn.

Usage: FILE ATOLL_BINARY [--control] [--half-a-core]

Promises: B12 (no refusals without a fault), A53 (a command may look at 100,000 members).
Trigger: plain use. A group has 95,000 entries pending, and its key and name have 1,000 bytes. A consumer asks for its own
  pending entries, three times, 3 s apart. With --half-a-core the names are short, and the host shares its core with one busy
  process. The control has 4,750 entries pending.
Cause: sequencer.payFor (internal/island/order/work.go) calls hasWarned after the op has done all its work. So the first run
  is unwarned and is thrown away, and does not count as ranLong, so the host also counts as slow. A run of over
  warningKeeps outlasts its own warning, and is thrown away again.
Fix: give an unwarned op a budget of heavySteps.
"""

import os
import subprocess
import sys

from lib.three import brief, logged, save, three
from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn, Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes, shared = three(world), "--half-a-core" in sys.argv
    app, size, entries = Conn(nodes[2].resp, 60), 8 if shared else 1000, 4750 if control else 95000
    key, group = "k" * size, "g" * size
    save(app, [["XADD", key, "*", "a", 1]] * entries, 1000)
    save(app, [["XGROUP", "CREATE", key, group, 0]])
    save(app, [["XREADGROUP", "GROUP", group, f"c{i % 200}", "COUNT", 95, "STREAMS", key, ">"] for i in range(entries // 95)], 10)
    if shared:
        core, pid = min(os.sched_getaffinity(0)), nodes[0].process.pid
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), {core})
        world.others.append(subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
    sleep(3)
    before, replies = logged(nodes[1:2], "host changed"), []
    for _ in range(3):
        reply = app("XREADGROUP", "GROUP", group, "newcomer", "STREAMS", key, 0)
        replies.append(brief(reply) if isinstance(reply, Refusal) else "served")
        sleep(3)
    changes = logged(nodes[1:2], "host changed") - before
    return changes > 0 or set(replies) != {"served"}, f"expected three replies from one host; got {replies}, and the host changed {changes} times"


judge(test)
