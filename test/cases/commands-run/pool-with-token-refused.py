#!/usr/bin/env python3
"""With no fault, a pool that moved to a node with its token has its writes to one key refused there.

Four connections each take the token once, and are used in turn, one write at a time. In the control they take none.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 8)]) as mesh:
        before = mesh.client("a-1")
        before.insist("SET", "beds", "0")
        token, pool, refused = before.insist("ATOLL.SESSION"), [mesh.client("a-2") for _ in range(4)], []
        for app in pool:
            app("PING") if CONTROL else app("ATOLL.SESSION", token)
            sleep(0.01)
        for n in range(200):
            if isinstance(reply := pool[n % 4]("SET", "beds", str(n)), Refusal):
                refused.append(reply)
            sleep(0.01)
        return bool(refused), f"{len(refused)} of 200 writes were refused: {set(refused)}"


if __name__ == "__main__":
    conclude(test)
