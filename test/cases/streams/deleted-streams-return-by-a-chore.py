#!/usr/bin/env python3
"""A deleted key must not come back when no app has written it since.

Promises: A42, A35, B8.
Trigger: two splits in quick succession. Both sides add to some streams in the first. The second begins before the host has joined all
their runs. The south, which has every entry, deletes the streams. After the heal they exist again, empty: EXISTS gives 1, and SADD or
INCR gets WRONGTYPE. In the control the second split comes 8 s later.
Cause: sequencer.tendStream (internal/island/order/streams.go) writes the head as an app's command does. A write that a DEL has not seen
keeps a stream in being, and nothing removes an empty one.
Suggested fix: mark a chore's head, so that it does not by itself outlive a DEL of all that it had.
Showed: 3 of 3 runs.
"""

from lib.stores import bulk, info, island, same_data
from lib.byhand import judge, split
from lib.case import SetupError, need, sleep


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    keys = [f"chat:{i}" for i in range(20000)]

    def part():
        split([a, b], [c, d])
        island(a, b)
        island(c, d)

    part()
    for node in (a, c):
        bulk(node, [("XADD", k, "*", "from", node.name) for k in keys])
    split()
    need(20, "no merge", lambda: info(c)["host"] == "a" and c.once("XLEN", keys[-1]) == a.once("XLEN", keys[-1]) == 2, every=0.01)
    sleep(8 * control)
    part()
    if set(bulk(c, [("XLEN", k) for k in keys])) != {2} or set(bulk(c, [("DEL", k) for k in keys])) != {1}:
        raise SetupError("the south lacks some entries")
    split()
    island(*nodes)
    sleep(5)
    same_data(*nodes)
    back = sum(bulk(c, [("EXISTS", k) for k in keys]))
    return back > 0, f"expected {len(keys)} deleted streams to stay deleted; {back} exist"


if __name__ == "__main__":
    judge(test)
