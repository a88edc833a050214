#!/usr/bin/env python3
"""A healthy mesh must not refuse small, valid writes for ever.

127 keys hold 20 KiB each. One pipeline sends a small SET ... NX for each of them, after one plain SET of another
key. It is sent again for 8 s, as TRYAGAIN asks. There is no fault and no conflict.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends the same commands one at a time)
"""

import os
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        c = m.conn("a-2")
        if any(c("SET", f"form:{i}", os.urandom(10 << 10).hex()) != "OK" for i in range(127)):
            raise SetupError("a write was refused")
        commands = [("SET", "beds", 12)] + [("SET", f"form:{i}", "blank", "NX") for i in range(127)]
        tries, deadline = 0, time.monotonic() + 8
        while commands and time.monotonic() < deadline:
            replies = [c(*k) for k in commands] if control else c.pipeline(commands)
            commands, tries = [k for k, r in zip(commands, replies) if isinstance(r, Refusal)], tries + 1
            time.sleep(0.2)
        return bool(commands), f"{len(commands)} writes are still refused after {tries} tries; last reply {replies[-1]!r}; beds is {c('GET', 'beds')}"


run(main)
