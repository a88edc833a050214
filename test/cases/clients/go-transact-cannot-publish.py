#!/usr/bin/env python3
"""A transaction may hold PUBLISH (A51, A61; docs/watching.md), and the Go client's Transact runs a transaction.

Trigger: plain use. Transact(SET, PUBLISH), the usual way to save and announce, always fails with "ATOLL.ONCE cannot hold a PUBLISH".
The app never asked for ATOLL.ONCE, and neither Transact's comment nor the manual names the limit.
Cause: client/do.go, doMany wraps every ATOLL.EXEC in ATOLL.ONCE, which server/once.go refuses if it publishes.
Fix: skip the PUBLISH in a repeat, or send such a transaction with no ID.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends the same ATOLL.EXEC on a plain connection). It needs Go.
"""

from _gocalls import App
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--beacons=false")
    if control:
        result = a.ask("ATOLL.EXEC", 3, "SET", "beds", 99, 3, "PUBLISH", "alerts", "beds")
    else:
        app = App(world, "transact", a.addr)
        app.begin()
        result = app.line("result")
    return a.ask("GET", "beds") != "99", f"SET and PUBLISH in one transaction: {result}"


judge(main)
