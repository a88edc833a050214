"""A DEL of 50 large keys gets "ERR too much old data" if its client closes its sending side.

Promises: A53 (no refusal within the limits), A9. No fault is needed. A fix caused it; 0.4.0 holds.
Trigger: an app sets 50 values of 60 kB. A script on its machine then deletes them, as `nc -N` would.
So it is with 1,000 values of 3 kB.
Cause: Op.Spared makes every value a displaced one, and those count against the 2 MiB of ATOLL.REPLACE.
In the control the script closes after the reply.
"""

import socket

from lib.islands import App
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab", "--beacons=false")[0]
    sleep(3)  # for the feature level to rise
    app, keys = App(node), [f"tile:{i}" for i in range(50)]
    for key in keys:
        app("SET", key, "x" * 60_000)
    sleep(0.1)
    script = App(node).conn
    script.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not control)  # the close goes with the command
    script.send(("DEL", *keys))
    if not control:
        script.sock.shutdown(socket.SHUT_WR)
    reply = script.reply()
    return reply != len(keys), f"expected {len(keys)}; got {str(reply)[:60]}"


judge(test)
