#!/usr/bin/env python3
"""ATOLL.RECEIPT names the epoch that ordered the connection's last saved write.

A connection saves a write. The host is killed. The connection's next write is refused, since it reuses an ID.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's refused write has a wrong option instead)
"""

import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        c = m.conn("a-2")
        time.sleep(1)
        saved, before = c("ATOLL.ONCE", "id-1", "INCR", "beds"), c("ATOLL.RECEIPT")
        m.fault(do="kill", node="a-0")
        time.sleep(4)
        refused = c("SET", "beds", 1, "BOGUS") if control else c("ATOLL.ONCE", "id-1", "DEL", "beds")
        if saved != 1 or not isinstance(refused, Refusal):
            raise SetupError(f"{saved}, {refused}")
        after = c("ATOLL.RECEIPT")
        return after != before, f"the only saved write has the receipt {before[1::2]}; after '{refused}' it has {after[1::2]}"


run(main)
