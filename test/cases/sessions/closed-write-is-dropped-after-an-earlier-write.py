"""A write whose client closes is silently dropped whole, if its machine wrote one of its keys while the connection rested.

Promises: A9 (a write runs even if its client closes, unless the node has stalled), B8. No fault is needed.
A fix caused it for the other keys and members, which 0.4.0 wrote.
Trigger: a connection rests. Another saves SADD s a. A second later the first sends SADD s a b, and closes.
b is never added, though both orders give the same set. So it is with a new field of an HSET.
Cause: beneathRivals (internal/api/server/beneath.go) gives nil if any op has a rival since quietSince.
Running it last with Op.Spared, as for a half-close, would lose neither write.
In the control the client waits for the reply.
"""

import socket

from lib.islands import App
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab", "--beacons=false")[0]
    app = App(node)
    for earlier, last in ("SADD s a", "SADD s a b"), ("HSET h seen 1", "HSET h seen 1 beds 40"):
        leaver = App(node).conn
        leaver("PING")
        sleep(0.1)
        app(*earlier.split())
        sleep(1)
        leaver.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not control)  # the close goes with the command
        leaver.send(last.split())
        if control:
            leaver.reply()
        leaver.close()
    sleep(1)
    got = app("SISMEMBER", "s", "b"), app("HGET", "h", "beds")
    return got != (1, "40"), f"expected the new member and field, (1, '40'); got {got}"


judge(test)
