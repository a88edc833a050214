#!/usr/bin/env python3
"""The manual says that removal by --history-age stops while a known node is away.

Promise: conflicts.md ("Removal stops while a known node is away"; A48).
Trigger: a conflict arises while all nodes are connected. One is switched off a few seconds later. The conflict is removed on time all
the same. In the control the node is off before the conflict arises.
Cause: Node.noteMilestone (internal/role/member/horizon.go) adds no milestone while a node is away, but moveHorizon goes on using the earlier ones.
Suggested fix: have moveHorizon wait while view.Absent > 0. Or say in the manual that only conflicts which an absent node has not seen are kept, and drop this case.
Showed: 3 of 3 runs.
"""

from lib.stores import island, losers
from lib.byhand import judge
from lib.case import need, sleep, within


def test(world, control):
    a, b, c = world.mesh("abc", "--history-age", "16s")
    if control:
        c.stop()
        island(a, b)
    a.ask("SET", "beds", 40)
    a.ask("ATOLL.REPLACE", "beds", 35)
    sleep(4)
    c.stop()
    island(a, b)
    need(1, "no conflict", lambda: losers(a, ["beds"])[0])
    gone = within(22, lambda: not losers(a, ["beds"])[0])
    return gone, f"expected the conflict to stay while a node is off; it {'was removed' if gone else 'stayed'}"


if __name__ == "__main__":
    judge(test)
