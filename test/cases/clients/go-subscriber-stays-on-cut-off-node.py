#!/usr/bin/env python3
"""A Go client moves to another node when its own fails (A89), and PUBLISH reaches the island's subscribers (A87).

Trigger: an ordinary fault. An app only subscribes, and names two nodes. The first is cut off from the mesh, though the app still reaches
both. For as long as that lasts, Subscribe yields no message, no error and no other sign, and never tries the second node.
A subscription that begins on the lone node even yields Subscribed (--late). A Watch or a Get would move within about 2 s.
Cause: client/messages.go. hear ends only if the connection does; its heartbeat and Subscribe's scout are PING, which a lone node answers.
The node confirms PSUBSCRIBE though it could tell no host (server/subscribe.go, subscribed), and sends `stale` only for keyspace patterns.
Fix: have hear also subscribe to __atoll__:status, or read, and scout with a read.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control] [--late]    (the control kills the node instead). It needs Go and nft.
"""

import signal
import sys

from _gocalls import App
from lib.byhand import World, judge, split
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc", "--beacons=false")
    app = App(world, "subscribe", c.addr, b.addr)
    if "--late" not in sys.argv:
        app.begin()
        app.line("message true")
        a.ask("PUBLISH", "alerts", "first")
        app.line("message false first")
    if control:
        c.stop(signal.SIGKILL)
    else:
        split([a, b], [c])
    sleep(6)
    app.begin()
    for _ in range(20):
        a.ask("PUBLISH", "alerts", "flood")
        sleep(1)
    heard = len(app.said("message false flood"))
    return heard == 0, f"the app heard {heard} of 20 alerts that were sent 6 to 26 s after its first node failed; its last step was {app.lines[-1]!r}"


judge(main)
