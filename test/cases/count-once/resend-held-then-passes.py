#!/usr/bin/env python3
"""A pipeline that is resent to the same node after a timeout must not count twice.

Eight callers each send the same 40 INCRs again and again, on counters of their own. They behave as go-redis does with
a ReadTimeout of 0.7 s: close, connect again, say HELLO and resend. Their node keeps running. Its site is cut off
for 1.3 s, three times.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control, each pipeline starts with a different ECHO)
"""

import threading
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="20ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        stop = threading.Event()
        calls, resends, refused = [0] * 8, [0] * 8, [0] * 8

        def caller(i):
            c = None
            while not stop.is_set():
                calls[i] += 1
                commands = [("ECHO", calls[i] if control else 0)] + [("INCR", f"n:{i}:{j}") for j in range(40)]
                for _ in range(4):
                    try:
                        if c is None:
                            c = m.conn("far-0", 0.7)
                            c("HELLO", 3)
                        refused[i] += any(isinstance(r, Refusal) and "w:resent" in r for r in c.pipeline(commands))
                        break
                    except OSError:
                        if c:
                            c.close()
                        c, resends[i] = None, resends[i] + 1

        threads = [threading.Thread(target=caller, args=(i,), daemon=True) for i in range(8)]
        for t in threads:
            t.start()
        for _ in range(3):
            time.sleep(3)
            m.fault(do="split", sides=[["hq"], ["far"]])
            time.sleep(1.3)
            m.fault(do="heal")
            time.sleep(4)
        stop.set()
        for t in threads:
            t.join(20)
        time.sleep(4)
        totals = m.ask("far-0", "MGET", *[f"n:{i}:0" for i in range(8)])
        if isinstance(totals, Refusal) or None in totals:
            raise SetupError(f"no totals: {totals}")
        extra = sum(max(0, int(t) - n) for t, n in zip(totals, calls))
        return extra > 0, f"{sum(resends)} resends, {sum(refused)} recognised, and {extra} more increments than calls"


run(main)
