#!/usr/bin/env python3
"""No pipeline may stop a node (A10, A51).

Trigger: plain use. A pipeline has a read with a large reply, and then an XREAD with BLOCK that finds nothing.
Cause: server/blocking.go, replyOrBlock notes the length of the unsent replies, and cuts them back to it if the reader must wait.
In between, conn.clogged has sent them.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control waits for the first reply)
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--beacons=false")
    a.ask("SET", "map", "x" * 60000)
    commands = [("SET", "beds", 1), ("MGET", *["map"] * 9), ("XREAD", "BLOCK", 10, "STREAMS", "log", "$")]
    try:
        for _ in range(20):
            conn = Conn(a.resp)
            replies = [conn(*command) for command in commands] if control else conn.pipeline(commands)
            conn.close()
    except OSError as error:
        sleep(0.5)
        with open(a.dir + ".log") as log:
            return True, f"{error!r}; {[line for line in log if 'panic' in line][:1]}"
    return False, f"the XREAD got {replies[-1]}"


judge(main)
