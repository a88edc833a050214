#!/usr/bin/env python3
"""A cache answers EXISTS as a keeper does.

1,000 keys hold 2,200 bytes each. EXISTS names them all. Its reply is one number. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control asks a keeper)
"""

import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=5, ram_gib=[64, 32, 16, 4], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        need(30, "a-4 is not a cache", lambda: m.info("a-4")["atoll_role"] == "cache")
        keys = [f"form:{i}" for i in range(1000)]
        if set(m.conn("a-0").pipeline([("SET", k, "x" * 2200) for k in keys])) != {"OK"}:
            raise SetupError("a write was refused")
        time.sleep(2.5)
        replies = [m.ask("a-2" if control else "a-4", "EXISTS", *keys) for _ in range(5)]
        return 1000 not in replies, f"EXISTS gave {set(replies)}"


run(main)
