#!/usr/bin/env python3
"""A client that closes does no harm (A9), and no command ends a node.

Trigger: plain use. An app resets one of two streams (DEL, then XGROUP CREATE). A second later a consumer on its machine sends
XREADGROUP for both streams on a connection that had rested, and exits before the reply. The node panics: "index out of range [2] with length 2".
Cause: internal/api/server/beneath.go. beneathRivals drops the ops of the key that the DEL "hides", and the reply is still worded,
though its client has gone. streams.go, delivered expects two results for each stream. The coroutine's panic ends the process, and
its trace shows only turns.go. Fix: word no reply for a request that was cut, and see closed-write-goes-before-earlier-writes.py.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control] [--once]    (the control reads its reply; --once wraps the command in ATOLL.ONCE)
"""

import sys
from pathlib import Path

from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("abc", "--beacons=false")[0]
    for key in "calls", "alerts":
        node.ask("XGROUP", "CREATE", key, "crew", 0, "MKSTREAM")
    consumer = Conn(node.resp)
    consumer("PING")
    sleep(0.1)
    node.ask("DEL", "alerts")
    node.ask("XGROUP", "CREATE", "alerts", "crew", 0, "MKSTREAM")
    sleep(1)
    once = ["ATOLL.ONCE", "read-1"] * ("--once" in sys.argv)
    consumer.send((*once, "XREADGROUP", "GROUP", "crew", "ana", "STREAMS", "calls", "alerts", ">", ">"))
    if control:
        consumer.reply()
    consumer.close()
    sleep(2)
    panic = [line for line in Path(node.dir + ".log").read_text().splitlines() if line.startswith("panic")]
    answer = node.once("PING")
    return answer != "PONG", f"PING then gave {answer} {panic}"


judge(main)
