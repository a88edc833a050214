#!/usr/bin/env python3
"""A break of 1.3 s in a merge lets the host grant locks that the other side holds.

Site b takes 200 locks in a split. The sites heal, and have one host. An app at a tries one lock after another, and gets nil, rightly.
Then the radio drops for 1.3 s, which is no real split. With --control it does not drop.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from threading import Thread

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        a, b = mesh.client("a-1"), mesh.client("b-0")
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 6000)
        b.insist("MSET", *[word for i in range(200) for word in (f"lock:{i}", "b")])
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        if a.insist("SET", "lock:0", "a", "NX") is not None or a.insist("GET", "lock:199") is not None:
            raise SetupError("a lock was granted before the break, or the merge is over")
        epoch, lasted = mesh.status("a-0")["epoch"], [0.0]

        def blip() -> None:
            began = now()
            mesh.split("b")
            sleep(1.3)
            mesh.fault("heal")
            lasted[0] = now() - began

        fault, granted, end = Thread(target=(lambda: None) if CONTROL else blip), 0, now() + 5
        fault.start()
        for i in range(1, 199):
            if now() < end:
                granted += a("SET", f"lock:{i}", "a", "NX") == "OK"
                sleep(0.03)
        fault.join()
        if lasted[0] > 1.8:
            raise SetupError("the break was too long")
        same = all(mesh.status(node)["epoch"] == epoch for node in mesh.nodes)
        return granted > 0, f"with a break of {lasted[0]:.1f} s, {granted} locks that b holds were granted at a (one epoch throughout: {same})"


if __name__ == "__main__":
    conclude(test)
