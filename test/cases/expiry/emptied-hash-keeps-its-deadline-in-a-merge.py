#!/usr/bin/env python3
"""A hash whose last field is removed is gone, with its deadline, in a merge too.

Promises: B5, B9, A51, A11.
Trigger: one heal. An app on the side that loses its host removes the last field of a hash that it made in the split. EXISTS still gives 1.
If it then sets a field, the new hash has the old one's deadline, and so that saved value vanishes with no history. The control uses DEL.
Cause: sequencer.emptied (internal/island/order/rows.go) says no while the host lacks any of the head's live records, and leaves
it to a later Tidy. Until then the head exists, and State.WithRows keeps its life.
Suggested fix: refuse or hold a removal that may have been the last while the host cannot tell; or let the request say that its keeper saw no other member.
Showed: 3 of 3 runs.
"""

import os
import time

from lib.stores import bulk, island, losers, same_data
from lib.byhand import judge, split
from lib.case import sleep
from lib.resp import Conn


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd")
    keys = [f"bed:{i}" for i in range(3000)]
    split([a, b], [c, d])
    island(a, b)
    island(c, d)
    bulk(c, [("SET", f"position:{i}", os.urandom(200)) for i in range(50000)])
    bulk(c, [("HSET", k, "held-for", "ana") for k in keys])
    deadline = int(time.time()) + 15
    bulk(c, [("EXPIREAT", k, deadline) for k in keys])
    sleep(5)
    app, made, lingered = Conn(c.resp), [], 0
    split()
    for key in keys:
        if time.time() > deadline - 3:
            break
        if app(*(("DEL", key) if control else ("HDEL", key, "held-for"))) == 1:
            lingered += app("EXISTS", key) == 1
            made += [key] * (app("HSET", key, "patient", "ben") == 1)
    island(*nodes)
    sleep(max(0, deadline + 1 - time.time()))
    same_data(*nodes)
    lost = sum(value is None and not history for value, history in zip(bulk(c, [("HGET", k, "patient") for k in made]), losers(c, made)))
    return bool(lost or lingered), f"expected {len(made)} new hashes with no deadline; {lost} are gone with no conflict, and {lingered} emptied ones still existed"


if __name__ == "__main__":
    judge(test)
