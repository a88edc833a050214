#!/usr/bin/env python3
"""A restart makes a cache's reads older: after a heal it misses a write that it owed before.

The cache a-4 is with sites a and c when the write falls due. It then moves to b's island, which later meets c.
The control does not restart it.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep, until
from lib.up import Sites, radio, site


def test():
    sites = [site("a", 16, 16, 16, 4, 4), site("b", 8, 8, 8), site("c", 64, 32)]
    with Sites(sites, [radio("ab"), radio("ac"), radio("bc", mbit=4)]) as mesh:
        writer = mesh.client("a-2")
        writer.insist("SET", "beds", "12")
        until("cache", lambda: mesh.status("a-4")["role"] == "cache")
        sleep(2)
        mesh.split("b")
        sleep(5)
        mesh.bulk("a-2", 5000)
        writer.insist("SET", "beds", "9")
        saved = now()
        sleep(4)
        mesh.split("b", "a-4")
        if not CONTROL:
            mesh.fault("kill", node="a-4")
            mesh.fault("start", node="a-4")
        mesh.agree("b-0", "b-1", "b-2", "a-4")
        sleep(5)
        reader = mesh.client("a-4")
        mesh.fault("link", name="ac", up=False)
        mesh.split("b", "a-4", "c")
        healed, old, value = now(), 0, None
        while value != "9":
            asked, value = now(), reader("GET", "beds")
            old = asked - healed if value == "12" else old
            if asked > healed + 60:
                raise SetupError("no merge")
            sleep(0.02)
        return old > 3, f"a-4 served the old value until {old:.1f} s after the heal; the write was saved {healed - saved:.0f} s before the heal"


if __name__ == "__main__":
    conclude(test)
