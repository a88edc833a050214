#!/usr/bin/env python3
"""A set that expired in one island must not take the other island's saved members with it.

Promises: B5, A57, A66 (and B14: the outcome depends on timing).
Trigger: one split. Both sides create the same sets, with one member in common. The north gives them no deadline. The south
saves other keys, and then gives its sets a deadline, which passes before the heal. The south does all that in the last 4 s of the split.
The control has no member in common.
Cause: the south's last 4 s reach the host batch by batch. Between its SADD and its EXPIRE, the host's Tidier finds the common member's
two equal writes, and sequencer.tidyRow (internal/island/order/rows.go) writes the head again. State.WithRows
(internal/data/record/head.go) puts both sides' members on the south's base. The south's deadline then arrives on that base and
ends them all. The chore keeps the old stamp, so State.countedPast (expiry.go) sends nothing to the history.
Suggested fix: no Tidy or Tend of a key while the host lacks records of a merge; or have a chore leave both heads as they are.
Showed: 5 of 5 runs. With a tenth of the other keys, a busy run missed it.
"""

import os

from lib.stores import bulk, island, losers, same_data
from lib.byhand import judge, split
from lib.case import sleep


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    keys = [f"on-duty:{i}" for i in range(50)]
    split([a, b], [c, d])
    island(a, b)
    island(c, d)
    bulk(a, [("SADD", k, "ana", "ben") for k in keys])
    sleep(0.1)
    bulk(c, [("SADD", k, "cy" if control else "ana") for k in keys])
    bulk(c, [("SET", f"position:{i}", os.urandom(20).hex()) for i in range(20000)], 500)
    bulk(c, [("PEXPIRE", k, 200) for k in keys])
    sleep(0.5)
    split()
    island(*nodes)
    sleep(3)
    same_data(*nodes)
    members, listed = bulk(a, [("SMEMBERS", k) for k in keys]), losers(a, keys)
    lost = [k for k, m, history in zip(keys, members, listed) if "ben" not in m + [entry.get("member") for entry in history]]
    return bool(lost), f"expected the north's saved member in each of {len(keys)} sets or their conflicts; it is in neither for {len(lost)}"


if __name__ == "__main__":
    judge(test)
