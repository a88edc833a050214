#!/usr/bin/env python3
"""Listed commands have Redis's replies (A51): XREAD BLOCK 0 never gives nil, and a reader whose node cannot go on gets an error (A80).

Trigger: an ordinary restart. The reader's node gets SIGTERM, and answers nil, which means "your time is up". A loop that unpacks the
reply of BLOCK 0, as ioredis's own example does, then throws. Redis closes the connection, and the library reconnects and sends it again.
Cause: internal/api/server/blocking.go, waitIsOver treats c.stopping as a timeout. Fix: answer STALE, as a watch does, or just close.
It showed in every run, on a keeper and on a cache, and with ioredis.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control kills the node)
"""

import signal

from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("abc", "--beacons=false")[2]
    reader = Conn(node.resp)
    reader.send(("XREAD", "BLOCK", 0, "STREAMS", "log", "$"))
    sleep(1)
    node.stop(signal.SIGKILL if control else signal.SIGTERM)
    try:
        reply = reader.reply()
    except ConnectionError as error:
        reply = error
    return reply is None, f"XREAD BLOCK 0 gave {reply!r}"


judge(main)
