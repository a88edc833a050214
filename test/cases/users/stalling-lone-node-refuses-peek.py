#!/usr/bin/env python3
"""A node that has long been cut off refuses ATOLL.PEEK and its status for as long as it stalls briefly every 2 s. 0.4.0 serves them.

Usage: FILE ATOLL_BINARY [--control]

Promises: A25 (PEEK works even when cut off), docs/users.md (a woken node waits until it "has been cut off for 2 s").
Trigger: the mesh has a user. A node that has been alone for 5 s stalls for 0.35 s in each 1.65 s. The control has no users.
Cause: justWoke (internal/api/server/doubt.go) starts its 2 s again at each stall, though the split was already real.
"""

import signal
import threading

from lib.byhand import World, judge, split
from lib.case import sleep
from lib.resp import Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc")
    if not control:
        a.ask("ACL", "SETUSER", "display", "on")
    c.ask("SET", "beds", 1)
    split([a, b], [c])
    sleep(5)

    def stall() -> None:
        for _ in range(6):
            c.process.send_signal(signal.SIGSTOP)
            sleep(0.35)
            c.process.send_signal(signal.SIGCONT)
            sleep(1.3)

    staller = threading.Thread(target=stall)
    staller.start()
    sleep(0.5)
    replies = [c.once("ATOLL.PEEK", "beds") for _ in range(3)]
    staller.join()
    refused = [r for r in replies if isinstance(r, Refusal)]
    return bool(refused), f"expected the last value; {len(refused)} of 3 were refused: {refused[:1]}"


judge(test)
