#!/usr/bin/env python3
"""A loser that a key's history lists vanishes at a later merge, with no restore, dismissal or ageing.

Site c had only that value, and overwrote it while it was cut off. In the control c writes nothing.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.up import Sites, radio, site


def test():
    sites = [site("a", 64, 32), site("b", 16, 16), site("c", 8, 8)]
    with Sites(sites, [radio("ab"), radio("bc"), radio("ac")]) as mesh:
        a, b, c = (mesh.client(name + "-1") for name in "abc")

        def losers():
            return [entry[1] for entry in a.insist("ATOLL.CONFLICTS", "beds")]

        a.insist("SET", "beds", "40")
        sleep(1)
        mesh.split("a")
        sleep(4)
        b.insist("SET", "beds", "35")
        sleep(2)
        a.insist("SET", "beds", "38")
        mesh.split("c")
        until("conflict", lambda: losers() == ["35"])
        sleep(3)
        if not CONTROL:
            c.insist("SET", "beds", "30")
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        return "35" not in losers(), f"the history listed ['35']; after the next merge it lists {losers()}, and the key is {a.insist('GET', 'beds')}"


if __name__ == "__main__":
    conclude(test)
