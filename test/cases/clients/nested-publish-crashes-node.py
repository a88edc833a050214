#!/usr/bin/env python3
"""No command may stop a node (A10, A51).

Trigger: MULTI, an ATOLL.EXEC that holds a PUBLISH, EXEC. A library that sends each pipeline as a transaction does that by itself.
Cause: server/publish_inside.go. Only the outer transaction's own messages are put to the broker, so takeMessages finds none for the inner one.
It showed in every run. Release 0.4.0 does not have it.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends the ATOLL.EXEC with no MULTI)
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--beacons=false")
    packed = ("ATOLL.EXEC", 3, "SET", "beds", 99, 3, "PUBLISH", "alerts", "beds")
    try:
        replies = Conn(a.resp).pipeline([packed] if control else [("MULTI",), packed, ("EXEC",)])
    except OSError as error:
        sleep(0.5)
        with open(a.dir + ".log") as log:
            return True, f"{error!r}; {[line for line in log if 'panic' in line][:1]}"
    return False, f"the replies were {replies}"


judge(main)
