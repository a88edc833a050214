#!/usr/bin/env python3
"""A transaction of five stream commands, each within the limits, now gets ERR at every try. 0.4.0 runs it.

Usage: FILE ATOLL_BINARY [--control]

Promise: A53 (no early refusal). docs/commands.md limits the members that a command looks at, and has no such limit for a transaction.
Trigger: plain use. A group has 30,000 entries pending. An app removes five idle consumers, which own none, in one MULTI, as
  redis-py's pipeline() does. The control has 3,000 pending.
Cause: DELCONSUMER and XREADGROUP 0 walk all of the group's pending rows at streamSteps each, and maxRequestSteps
  (internal/island/order/work.go) allows 125,000 for a request. The error blames "old data" and 16 MiB.
"""

from lib.three import brief, save, three
from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    app, entries = Conn(three(world)[2].resp, 30), 3000 if control else 30000
    save(app, [["XADD", "jobs", "*", "a", 1]] * entries, 1000)
    save(app, [["XGROUP", "CREATE", "jobs", "g", 0]] + [["XGROUP", "CREATECONSUMER", "jobs", "g", f"idle{i}"] for i in range(5)])
    save(app, [["XREADGROUP", "GROUP", "g", "busy", "COUNT", 500, "STREAMS", "jobs", ">"]] * (entries // 500), 5)
    for _ in range(3):
        sleep(2)
        reply = app.pipeline([["MULTI"], *[["XGROUP", "DELCONSUMER", "jobs", "g", f"idle{i}"] for i in range(5)], ["EXEC"]])[-1]
        if reply == [0] * 5:
            break
    return reply != [0] * 5, f"expected five zeros; got {brief(reply)}"


judge(test)
