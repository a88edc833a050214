#!/usr/bin/env python3
"""The later of two islands' writes must win, also if the earlier one came just after an uncertain write of its key.

In a split, a cache's keeper dies with a write in flight, and the session writes the key again. In the control it first waits 2 s.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, SetupError, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 16, 12, 8, 2, 2)], [radio("ab")]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-3")
        a.insist("SET", "beds", "first")
        until("cache", lambda: mesh.status("b-3")["role"] == "cache" and mesh.status("b-2")["role"] == "keeper", 30)
        mesh.split("b")
        mesh.agree("b-0", "b-1", "b-2", "b-3")
        b.insist("SET", "cots", "1")
        sleep(3)
        os.kill(mesh.pids()["b-2"], signal.SIGKILL)
        if not isinstance(doubt := b("SET", "beds", "doubted"), Refusal) or not doubt.startswith("UNCERTAIN"):
            raise SetupError(f"the first write got {doubt}")
        sleep(2 * CONTROL)
        b.insist("SET", "beds", "earlier")
        sleep(0.1)
        a.insist("SET", "beds", "later")
        mesh.fault("heal")
        mesh.agree(*(set(mesh.nodes) - {"b-2"}))
        sleep(5)
        last = a.insist("GET", "beds")
        return last != "later", f"the session that saved 'later' reads {last}"


if __name__ == "__main__":
    conclude(test)
