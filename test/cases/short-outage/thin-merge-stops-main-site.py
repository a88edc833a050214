#!/usr/bin/env python3
"""A small site's slow merge must not stop reads and increments at the healthy main site.

Two nodes behind a 1 Mbit/s radio save 6 MB during a split. After the heal, an app at hq reads and increments
keys that only hq has ever written. Nothing else is wrong, and there is no other load.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control they save 0.5 MB)
"""

import os
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=3, ram_gib=[64, 32, 16], lan=lan), dict(name="far", nodes=2, ram_gib=[8, 4], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="40ms", mbit=1)],
    )
    with Mesh(binary, plan) as m:
        app, far = m.conn("hq-1"), m.conn("far-1")
        app("SET", "hq:beds", 7)
        m.fault(do="split", sides=[["hq"], ["far"]])
        time.sleep(4)
        for b in range(1 if control else 12):
            if set(far.pipeline([("SET", f"far:{b}:{i}", os.urandom(10000)) for i in range(50)])) != {"OK"}:
                raise SetupError("the far site did not save")
        m.fault(do="heal")
        healed = served = time.monotonic()
        gap, said = 0, set()
        while time.monotonic() < healed + 40:
            errors = [r for r in (app("INCR", "hq:meals"), app("GET", "hq:beds")) if isinstance(r, Refusal)]
            gap, said = max(gap, time.monotonic() - served), said | set(errors)
            if not errors:
                served = time.monotonic()
            time.sleep(0.1)
        return gap > 5, f"hq went {gap:.0f} s without serving both; last served {served - healed:.0f} s of 40 after the heal: {sorted(said)}"


run(main)
