#!/usr/bin/env python3
"""One INCR that a client resends to its restarted node, as stock clients do, must not count twice.

The control has no crash.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8, 8)], [radio("ab", rtt=500)]) as mesh:
        client = mesh.client("b-1")
        client.insist("SET", "beds", "0")
        sleep(1)
        client.send(["INCR", "beds"])
        if not CONTROL:
            until("increment at the host", lambda: mesh.client("a-0")("GET", "beds") == "1", 3)
            mesh.fault("kill", node="b-1")
            mesh.fault("start", node="b-1")
        try:
            answer = client.reply()
        except OSError:
            mesh.agree()
            mesh.client("b-1").insist("INCR", "cots")
            answer = mesh.client("b-1")("INCR", "beds")
        sleep(3)
        total = mesh.client("a-0").insist("GET", "beds")
        return total != "1", f"one INCR call got {answer} and left {total}"


if __name__ == "__main__":
    conclude(test)
