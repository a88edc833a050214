#!/usr/bin/env python3
"""A session's saved write gives way to an earlier write of another island.

Two causes: the 1.8 s after an uncertain write, and an island that restarts with its wall clocks an hour ahead.
The control has no uncertain write and right clocks.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        b.insist("SET", "other", "1")
        sleep(2)
        mesh.split("b")
        if CONTROL:
            mesh.agree("b-0", "b-1")
        doubt = b("SET", "other", "2")
        b.insist("SET", "after a doubt", "earlier")
        sleep(0.2)
        a.insist("SET", "after a doubt", "later")
        sleep(2)
        mesh.fault("kill", node="b")
        if not CONTROL:
            for node in "b-0", "b-1":
                mesh.fault("clock", node=node, offset="1h")
        mesh.fault("start", node="b")
        mesh.client("b-0").insist("SET", "wrong clocks", "earlier")
        sleep(5)
        a.insist("SET", "wrong clocks", "later")
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        read = {key: a.insist("GET", key) for key in ("after a doubt", "wrong clocks")}
        return "earlier" in read.values(), f"b's first write got {doubt.split()[0]}; the session that saved 'later' reads {read}"


if __name__ == "__main__":
    conclude(test)
