#!/usr/bin/env python3
"""A solo keeper that no app has used yet saves writes alone, keeps them through a crash, and hands them over.

Usage: FILE ATOLL [--control]. In the control it is not cut off.
"""

from lib.case import CONTROL, conclude, eventually, until, within
from lib.up import Sites, radio, site


class Fleet(Sites):
    def get_ready(self) -> None:
        self.agree("a-0", "a-1")


def test() -> tuple[bool, str]:
    with Fleet([site("a", 64, 32), site("b", 8) | {"solo": True}], [radio("ab")]) as mesh:
        mesh.client("a-0").insist("SET", "beds", 12)
        if not CONTROL:
            mesh.split("b")
            # Until the truck too has noticed, it would send its write, which would be UNCERTAIN.
            until("an island of one", lambda: [mesh.info(n)["atoll_members"] for n in ("a-0", "b-0")] == ["2", "1"])
        truck = mesh.client("b-0")
        totals = [truck.insist("INCR", "reports") for _ in range(5)]
        mesh.fault("kill", node="b-0")
        mesh.fault("start", node="b-0")
        eventually("its port", lambda: mesh.ask("b-0", "PING"))
        totals.append(mesh.client("b-0").insist("INCR", "after"))
        unshared = int(mesh.info("b-0")["atoll_unshared_writes"])
        mesh.fault("heal")
        shared = within(30, lambda: mesh.ask("a-0", "GET", "reports") == "5" and mesh.info("b-0")["atoll_unshared_writes"] == "0")
        held = totals == [1, 2, 3, 4, 5, 1] and unshared == (0 if CONTROL else 6) and shared
        return not held, f"the totals were {totals}, {unshared} writes were on the truck only, and they were handed over: {shared}"


conclude(test)
