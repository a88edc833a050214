#!/usr/bin/env python3
"""ATOLL.PEEK's age must not be too low, on a cache as on a keeper.

A site's link is down for 1.4 s, which is no split. At its start the main site replaces a value. A cache of the first site reads the
key, and rightly gets the old value. PEEK then says how long ago that value was known to be fresh.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control asks a keeper)
"""

import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=5, ram_gib=[16, 12, 8, 2], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="20ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        need(40, "far-4 is no cache", lambda: m.info("far-4")["atoll_role"] == "cache")
        hq, far = m.conn("hq-0"), m.conn("far-1" if control else "far-4")
        hq("SET", "beds", "old")
        near = m.conn("hq-0")
        near("GET", "beds")  # A connection's first read waits, which would date the new value too late.
        time.sleep(1)
        m.fault(do="link", name="radio", up=False)
        hq.send(("SET", "beds", "new"))  # Its OK waits for the far site, and the break would become a split meanwhile.
        end = time.monotonic() + 0.4
        while near("GET", "beds") != "new":
            if time.monotonic() > end:
                raise SetupError("the write was not saved in time")
        replaced, worst, line = time.monotonic(), -10_000, ""
        while time.monotonic() - replaced < 1.4:
            far("GET", "beds")
            least = int((time.monotonic() - replaced) * 1000)
            _, value, _, age = far("ATOLL.PEEK", "beds")
            if value == "old" and least - age > worst:
                worst, line = least - age, f"PEEK gave an age of {age} ms for a value that was replaced {least} ms before"
            time.sleep(0.05)
        if hq.reply() != "OK":
            raise SetupError("the write failed")
        if not line:
            raise SetupError("the old value was never shown")
        return worst > 200, line


run(main)
