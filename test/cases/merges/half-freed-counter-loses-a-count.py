#!/usr/bin/env python3
"""A count past a deadline that only the other island knew must go to the history, whether or not the key was freed before.

Promises: A59, B5, B15.
Trigger: one split, which begins while the host is freeing deleted keys. The host's side goes on freeing, so only the other
keeps the markers. Both count on those keys again. The south gives them a deadline, and the north counts after it has passed.
At the heal the keys expire, and the north's saved counts are in no history. In the control the split comes before the freeing.
Cause: sequencer.floorFor (internal/island/order/free.go) gives a freed key another blank base than a marker gets
(Floor.Since, internal/data/record/blank.go). One absorbs the other, with its deadline. But State.countedPast
(internal/data/record/expiry.go) looks only at siblings whose base equals the winner's, and Losing leaves absorbed ones out.
Suggested fix: in countedPast, also take the siblings that winner.base.absorbs.
Showed: 3 of 3 runs.
"""

from lib.stores import bulk, island, losers, same_data, split_while_freeing
from lib.byhand import judge, split
from lib.case import sleep


def test(world, control):
    a, _, c, _ = nodes = world.mesh("abcd")

    def make_markers():
        keys = [f"meals:{i}" for i in range(20)]
        bulk(a, [("INCR", k) for k in keys])
        bulk(a, [("DEL", k) for k in keys])
        return keys

    keys = split_while_freeing(nodes, make_markers, control)
    bulk(c, [("INCR", k) for k in keys])
    bulk(c, [("EXPIRE", k, 1) for k in keys])
    sleep(2)
    bulk(a, [("INCRBY", k, 500) for k in keys])
    split()
    island(*nodes)
    sleep(3)
    same_data(*nodes)
    totals = [[value] + [entry["value"] for entry in history] for value, history in zip(a.ask("MGET", *keys), losers(a, keys))]
    lost = [t for t in totals if not {"500", "501"} & set(t)]
    return bool(lost), f"expected a saved INCRBY 500 in the value or the conflicts of {len(keys)} keys; it is in neither for {len(lost)}"


if __name__ == "__main__":
    judge(test)
