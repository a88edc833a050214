#!/usr/bin/env python3
"""Under one host, an increment's answer must count the other side's increments, also on a busy keeper early in a merge.

Site b adds 5 to each of 100 counters in a split. Just after the heal, 100 connections to one keeper of site a each add 1 to one of them.
Usage: FILE ATOLL [--control]. In the control they take turns.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=60, mbit=2)]) as mesh:
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 4096)
        far, apps = mesh.client("b-0"), {f"taken:{i}": mesh.client("a-1") for i in range(100)}
        for key in apps:
            far.insist("INCRBY", key, "5")
        mesh.fault("heal")
        mesh.agree()
        sleep(1)
        if CONTROL:
            sums = [app.insist("INCR", key) for key, app in apps.items()]
        else:
            for key, app in apps.items():
                app.send(["INCR", key])
            sums = [app.reply() for app in apps.values()]
        return 1 in sums, f"{sums.count(6)} increments gave 6, and {sums.count(1)} gave 1"


conclude(test)
