#!/usr/bin/env python3
"""A write of the Go client that fails never takes effect, unless its error is ErrUncertain (A91), also between releases (O55).

Trigger: an upgraded node saves a transaction that publishes, and its reply is lost. The client sends it again to a site that still runs 0.4.0.
That says "ATOLL.ONCE cannot hold a PUBLISH", and the app is told that its saved write was rejected.
Cause: client/call.go. refusesAttempt does not know that this refusal depends on the node.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has no PUBLISH). It needs Go.
"""


from _goapp import App, Wire
from lib.byhand import World, judge, settle
from lib.releases import release, upgrade


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = world.mesh("abcd", "--beacons=false", binary=release("0.4.0"))
    upgrade(world, [c, d])
    settle([a, b])
    wire = Wire(c.addr)
    with App(world.dir, wire.address, a.addr) as app:
        app("SET", "beds", 10)
        wire.hold("replies")
        result = app("ATOLL.EXEC", 2, "DECR", "beds", *(() if control else (3, "PUBLISH", "alerts", "beds")))
    beds = c.ask("GET", "beds")
    return beds != "10" and bool(result["error"]) and not result["uncertain"], f"10 beds became {beds}, and the app got {result}"


judge(main)
