#!/usr/bin/env python3
"""A keeper that is alone for 4 s in a merge serves old values long after the rest of its site has stopped.

Site b saves SET beds 5 over 12 in a split, with a backlog. 17 s after the heal, keeper a-2 drops off its Wi-Fi for 4 s.
The sites stay joined. No node may give 12 from 30 s after the heal. With --control a-2 stays.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        mesh.client("a-0").insist("SET", "beds", "12")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 14000)
        mesh.client("b-0").insist("SET", "beds", "5")
        sleep(2)
        mesh.fault("heal")
        healed = now()
        sleep(17)
        if not CONTROL:
            mesh.split("a-2")
            sleep(4)
            mesh.fault("heal")
        clients, last = {node: mesh.client(node) for node in ("a-0", "a-1", "a-2")}, {}
        while (since := now() - healed) < 50:
            last |= {node: round(since, 1) for node, client in clients.items() if client("GET", "beds") == "12"}
            sleep(0.2)
        if not last:
            raise SetupError("the merge was over too soon")
        return max(last.values()) > 30, f"the old value was last served so many seconds after the heal (limit 30): {last}"


if __name__ == "__main__":
    conclude(test)
