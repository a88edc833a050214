#!/usr/bin/env python3
"""A listed loser vanishes if every node stops just after the merge that takes it out of its key's state.

Site c had only that value, and overwrote it while it was cut off. In the control the nodes run for 8 s more before they are killed.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test():
    sites = [site("a", 64, 32), site("b", 16, 16), site("c", 8, 8)]
    with Sites(sites, [radio("ab"), radio("bc"), radio("ac")]) as mesh:
        a, b, c = (mesh.client(name + "-1") for name in "abc")

        def losers():
            return [entry[1] for entry in a.insist("ATOLL.CONFLICTS", "beds")]

        mesh.split("a")
        sleep(4)
        b.insist("SET", "beds", "35")
        sleep(2)
        a.insist("SET", "beds", "38")
        mesh.split("c")
        until("conflict", lambda: losers() == ["35"])
        sleep(3)
        c.insist("SET", "beds", "30")
        pids = mesh.pids()
        mesh.fault("heal")
        for node in mesh.nodes:
            client = mesh.client(node)
            until("merge", lambda: client("GET", "beds") == "30")
        sleep(8 if CONTROL else 0)
        for pid in pids.values():
            os.kill(pid, signal.SIGSTOP)
        for do in ("kill", "start"):
            for name in "abc":
                mesh.fault(do, node=name)
        sleep(3)
        mesh.agree()
        sleep(8)
        a = mesh.client("a-1")
        return "35" not in losers(), f"the history listed ['35']; after the merge and a power cut it lists {losers()}"


if __name__ == "__main__":
    conclude(test)
