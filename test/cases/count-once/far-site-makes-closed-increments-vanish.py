"""With no fault, most increments of clients that close before the reply are dropped, if the only other site is far.

Promise: a write runs even if its client has closed, unless its node has just stalled. Two fixes caused it; 0.4.0 counts all.
Trigger: the sites are 600 ms apart. An app at the host's site sends INCR and closes, 40 times. So with XADD.
Cause: an OK now waits for another site, but WriteTrip (internal/role/member/route.go) covers only the way to the standby.
So guard.Saving takes every such wait for a stall of the island, and the next increment for a resend.
In the control the sites are 20 ms apart.
"""

from _unawaited import NODES, count, total
from lib.case import sleep
from lib.relayed import ThreadedMesh, run_threaded


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    one_way = 0.01 if control else 0.3
    mesh.delay = lambda a, b: 0 if a[0] == b[0] else one_way
    mesh.up()
    sleep(3)
    count(mesh, "a1", 40, 0.05)
    got = total(mesh, "a1")
    return got != 40, f"{got} of 40 increments counted"


run_threaded(NODES, test)
