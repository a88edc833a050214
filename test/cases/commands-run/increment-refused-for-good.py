#!/usr/bin/env python3
"""With two nodes switched off and no split, a SET in doubt blocks its connection's increments for good, and other keys in their pipeline.

One cache is off. Another cache's keeper dies with a SET in hand. In the control the first cache stays on.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.resp import Refusal, encode
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 16, 4, 4, 2)]) as mesh:
        apps = [mesh.client(node) for node in ("a-3", "a-4")]
        apps[0].insist("SET", "beds", "40")
        sleep(3)
        if not CONTROL:
            mesh.fault("kill", node="a-5")
        sleep(3)
        keeper = mesh.pids()["a-2"]
        for _ in range(8):
            os.kill(keeper, signal.SIGSTOP)
            for app in apps:
                app.send(["SET", "beds", "100"])
            doubters = [app for app in apps if app.reply().startswith("UNCERTAIN")]
            if doubters:
                break
            os.kill(keeper, signal.SIGCONT)
            sleep(3)
        else:
            raise SetupError("no write was uncertain")
        app = doubters[0]
        mesh.fault("kill", node="a-2")
        sleep(3)
        app.insist("INCR", "cots")
        start = now()
        while now() < start + 20:
            app.sock.sendall(encode("INCR", "beds") + encode("SET", "team:7", "north") + encode("INCR", "cots"))
            replies = [app.reply() for _ in range(3)]
            if not any(isinstance(r, Refusal) for r in replies):
                break
            sleep(0.2)
        waited, other = now() - start, mesh.client("a-3")("INCR", "beds")
        return waited > 5, f"after {waited:.1f} s INCR beds, SET team:7, INCR cots get {replies}; a new connection's INCR beds gets {other}"


if __name__ == "__main__":
    conclude(test)
