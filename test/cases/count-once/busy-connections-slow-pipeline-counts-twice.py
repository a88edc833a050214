#!/usr/bin/env python3
"""After its own restart, a node doubts a resent pipeline whose increments had no reply (A33).

Trigger: a pooled connection has been counting for over 4 s, as under any steady load. It sends a pipeline that takes over 250 ms, as one that
reads its own writes does on a far node. The node is killed before the last reply, and the client sends it all again, as go-redis does.
Every increment that had run counts twice, those with no reply too, and none gets UNCERTAIN.
Cause: guard/trail.go. Once a trail is endless, tidy drops the increments whose replies are 250 ms old, though their pipeline is unfinished.
A resend must start with the trail's end, so this one no longer matches at all.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the connection is new)
"""

import os
import signal

from lib.case import CONTROL, conclude, eventually, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=100)]) as mesh:
        app, pid = mesh.client("b-1"), mesh.pids()["b-1"]
        app.insist("SET", "visits", 0)
        until = now() + 5
        while now() < until:
            app.insist("GET" if CONTROL else "INCR", "visits")
        keys = [f"meals:{i}" for i in range(12)]
        commands = [command for key in keys for command in (("INCR", key), ("ATOLL.GET", key), ("EXPIRE", key, 600))]
        app.send(*commands)
        for _ in range(3 * 6):
            app.reply()
        sleep(0.02)
        os.kill(pid, signal.SIGKILL)
        sleep(0.1)
        mesh.fault("start", node="b-1")
        eventually("a first write", lambda: mesh.client("b-1").insist("SET", "visits", 0))
        doubted = sum("w:resent" in str(reply) for reply in mesh.client("b-1").pipeline(commands))
        twice = mesh.client("a-0").insist("MGET", *keys).count("2")
        return twice > 0, f"{twice} of {len(keys)} increments counted twice, and {doubted} were doubted"


conclude(test)
