#!/usr/bin/env python3
"""Decrements that are saved after a heal, under one host, drop out of the total if the other side set the key in the split.

Site b recounts (SET beds 50) in a split. The sites heal. From 5.5 s after they have one host, an app at a takes ten beds.
One order gives 40. With --control the app waits until the merge is done.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=4)]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        a.insist("SET", "beds", "20")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 6000)
        b.insist("SET", "beds", "50")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(5.5)
        if CONTROL:
            until("merge", lambda: a("GET", "beds") == "50", 60)
        answers = [a.insist("DECR", "beds") for _ in range(10)]
        b.insist("SET", "ping", "1")
        one_epoch = a.map("ATOLL.RECEIPT")["epoch"] == b.map("ATOLL.RECEIPT")["epoch"]
        until("merge", lambda: len({mesh.client(n).insist("DBSIZE") for n in mesh.nodes}) == 1, 60)
        sleep(3)
        totals = {mesh.client(n).insist("GET", "beds") for n in mesh.nodes}
        return totals != {"40"}, f"after SET beds 50, ten DECRs were saved (one epoch on both sites: {one_epoch}), the last giving {answers[-1]}; the total is {totals}"


if __name__ == "__main__":
    conclude(test)
