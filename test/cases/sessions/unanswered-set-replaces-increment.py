#!/usr/bin/env python3
"""An app gets no answer to a SET, and moves to another island with its token. That SET must not replace its saved increment there.

In the control the app sets the key again before it counts.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        left, moved = mesh.client("a-1"), mesh.client("b-0")
        left.insist("SET", "beds", "40")
        token = left.insist("ATOLL.SESSION")
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        left.send(["SET", "beds", "100"])
        until("write at the host", lambda: mesh.client("a-0")("GET", "beds") == "100", 5)
        moved.insist("ATOLL.SESSION", token)
        if CONTROL:
            moved.insist("SET", "beds", "100")
        total = moved.insist("INCRBY", "beds", "5")
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        last = moved.insist("GET", "beds")
        return last == "100", f"SET 100 had no answer, INCRBY 5 gave {total}, and after the merge the session reads {last}"


if __name__ == "__main__":
    conclude(test)
