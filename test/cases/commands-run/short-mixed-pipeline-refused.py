#!/usr/bin/env python3
"""A pipeline of under 4,096 small commands meets no refusal on a healthy mesh (commands.md).

A keeper is 40 ms from the host. One pipeline reads and then sets each of 100 different keys: 200 commands.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends all the reads first)
"""

from lib.case import run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="40ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        commands = [k for i in range(100) for k in (("GET", f"bed:{i}"), ("SET", f"bed:{i}", "free"))]
        if control:
            commands.sort()
        errors = [r.split()[0] for r in m.conn("far-0").pipeline(commands) if isinstance(r, Refusal)]
        return bool(errors), f"{len(errors)} of 100 writes failed: {errors.count('TRYAGAIN')} TRYAGAIN, {errors.count('UNCERTAIN')} UNCERTAIN"


run(main)
