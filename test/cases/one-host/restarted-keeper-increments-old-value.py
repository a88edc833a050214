#!/usr/bin/env python3
"""Through a keeper that restarted in a merge, increments act on old values for as long as the merge lasts, not 25 s.

Site b counts tickets up to 100 in a split, with a backlog, and runs an increment under an ID. 5 s after the heal a-1 is restarted,
and 5 s later the radio drops for 1.2 s. 40 s after the heal an app on a-1 takes a ticket, and repeats the ID. With --control a-1 is not restarted.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    once = ("ATOLL.ONCE", "admit-7f3a", "INCR", "admitted")
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 14000)
        mesh.client("b-0").insist("INCRBY", "ticket", "100")
        mesh.client("b-0").insist("INCRBY", "probe", "100")
        mesh.client("b-0").insist(*once)
        sleep(2)
        mesh.fault("heal")
        healed = now()
        sleep(5)
        if not CONTROL:
            mesh.fault("kill", node="a-1")
            mesh.fault("start", node="a-1")
        sleep(5)
        mesh.split("b")
        sleep(1.2)
        mesh.fault("heal")
        sleep(healed + 40 - now())
        app = mesh.client("a-1")
        if mesh.info("a-0")["atoll_fingerprint"] == mesh.info("b-0")["atoll_fingerprint"]:
            raise SetupError("the merge is over")
        # A read fetches its key ahead of the merge, so one of the ticket would do the increment's work for it.
        if not isinstance(read := app("GET", "probe"), Refusal) and read != "100":
            return True, f"40 s after the heal, GET gave {read}"
        ticket, repeat = app.insist("INCR", "ticket"), app(*once)
        admitted = mesh.client("b-0").insist("GET", "admitted")
        return ticket != 101 or admitted != "1", f"40 s after the heal, INCR after 100 gave {ticket}; b's ID, repeated, got {str(repeat)[:40]}, and has counted {admitted}"


if __name__ == "__main__":
    conclude(test)
