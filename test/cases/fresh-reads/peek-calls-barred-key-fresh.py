#!/usr/bin/env python3
"""ATOLL.PEEK must not give an age of milliseconds for a key whose GET is refused as too old.

Site b replaces a value in a split, and has 5 MB to send over a 1 Mbit/s radio. 29 s after the heal a's GET is STALE,
so the app peeks, as the manual advises. In the control b has little to send, and the value has come.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=40, mbit=1)]) as mesh:
        a = mesh.client("a-1")
        a.insist("SET", "beds", "12")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.client("b-1").insist("SET", "beds", "5")
        replaced = now()
        mesh.bulk("b-0", 16 if CONTROL else 5000)
        mesh.fault("heal")
        sleep(29)
        got, peeked = a("GET", "beds"), a.map("ATOLL.PEEK", "beds")
        wrong = peeked["value"] == "12" and peeked["age_ms"] is not None and peeked["age_ms"] < 2000
        return wrong, f"{now() - replaced:.0f} s after 5 replaced 12, GET gave {got!r} and PEEK {peeked}"


if __name__ == "__main__":
    conclude(test)
