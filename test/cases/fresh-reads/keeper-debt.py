#!/usr/bin/env python3
"""A keeper that could not save its debt serves older reads after a restart.

The disk of b-2 is full while a write falls due in its island. It then moves to the other side. The control does not restart it.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 16, 16, 8)], [radio("ab", mbit=4)]) as mesh:
        writer = mesh.client("a-1")
        writer.insist("SET", "beds", "12")
        sleep(3)
        mesh.split("b-0", "b-1")
        sleep(5)
        mesh.fault("disk", node="b-2", full=True, **{"for": "9s"})
        full = now()
        writer.insist("SET", "beds", "9")
        saved = now()
        sleep(4)
        mesh.split("b")
        if not CONTROL:
            mesh.fault("kill", node="b-2")
            mesh.fault("start", node="b-2")
        mesh.bulk("a-1", 5000)
        mesh.agree("b-0", "b-1", "b-2")
        sleep(max(3, full + 12 - now()))
        reader = mesh.client("b-2")
        mesh.fault("heal")
        healed, old, value = now(), 0, None
        while value != "9":
            asked, value = now(), reader("GET", "beds")
            old = asked - healed if value == "12" else old
            if asked > healed + 60:
                raise SetupError("no merge")
            sleep(0.02)
        return old > 3, f"b-2 served the old value until {old:.1f} s after the heal; the write was saved {healed - saved:.0f} s before the heal"


if __name__ == "__main__":
    conclude(test)
