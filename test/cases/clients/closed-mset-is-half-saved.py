#!/usr/bin/env python3
"""MSET is atomic (A61), SAVED is true (A31), a saved write has its effect (B8), and a repeat gets the first answer (A26).

Trigger: plain use. An app has two connections. One saves `beds` and gets OK. A second later the other, which has rested, sends
ATOLL.ONCE id MSET beds .. staff .., and closes before the reply. ATOLL.OUTCOME says SAVED, but only `staff` was written, and the new
`beds` is in no history. Each repeat of the ID gets UNCERTAIN, so it cannot mend it.
Cause: as in closed-write-goes-before-earlier-writes.py. internal/api/server/gone.go counts rivals from the connection's last reply
(sending.quietSince), so beneath.go, beneathRivals drops the key that a SET had written a second before the MSET was sent.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes in the same way, but sends a PING just before its write)
"""

from lib.case import SetupError, run, sleep
from lib.up import Mesh, site


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[site("a", 64, 32, 16)])) as m:
        app, pooled = m.conn("a-1"), m.conn("a-1")
        pooled("PING")
        sleep(0.1)
        if app("SET", "beds", "old") != "OK":
            raise SetupError("no first value")
        sleep(1)
        if control:
            pooled("PING")
        write = "ATOLL.ONCE", "report-7", "MSET", "beds", "new", "staff", "new"
        pooled.send(write)
        pooled.close()
        sleep(1)
        outcome, repeat = app("ATOLL.OUTCOME", "report-7"), app(*write)
        values, history = app("MGET", "beds", "staff"), app("ATOLL.CONFLICTS", "beds")
        return values != ["new", "new"], f"the MSET is {outcome}, its keys are {values}, the history is {history}, and a repeat gave {repeat!r}"


run(main)
