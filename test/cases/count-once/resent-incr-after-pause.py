#!/usr/bin/env python3
"""An INCR that is resent to the same node after a timeout must not count twice.

Eight callers each send one INCR at a time, to a counter of their own. They behave as go-redis 9.24 does by
default: wait 5 s for the reply, then close, connect again, say HELLO and resend; TRYAGAIN is retried too.
Their node is paused for 6 s, twice.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control pauses it for 3 s, so nobody times out)
"""

import threading
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="4ms", mbit=300))])
    with Mesh(binary, plan) as m:
        node, stop = "a-2", threading.Event()
        calls, resends, refused = [0] * 8, [0] * 8, [0] * 8

        def caller(i):
            c = None
            while not stop.is_set():
                calls[i] += 1
                for _ in range(100):
                    try:
                        if c is None:
                            c = m.conn(node, 5)
                            c("HELLO", 3)
                        reply = c("INCR", f"n:{i}")
                    except OSError:
                        if c:
                            c.close()
                        c, resends[i] = None, resends[i] + 1
                        continue
                    if not (isinstance(reply, Refusal) and reply.startswith("TRYAGAIN")):
                        refused[i] += isinstance(reply, Refusal)
                        break
                    time.sleep(0.05)

        threads = [threading.Thread(target=caller, args=(i,), daemon=True) for i in range(8)]
        for t in threads:
            t.start()
        for _ in range(2):
            time.sleep(2)
            m.fault(do="pause", node=node, **{"for": "3s" if control else "6s"})
            time.sleep(9)
        stop.set()
        for t in threads:
            t.join(20)
        time.sleep(3)
        totals = m.ask("a-0", "MGET", *[f"n:{i}" for i in range(8)])
        if isinstance(totals, Refusal) or None in totals:
            raise SetupError(f"no totals: {totals}")
        extra = sum(max(0, int(t) - n) for t, n in zip(totals, calls))
        return extra > 0, f"{sum(resends)} resends, {sum(refused)} errors, and {extra} more increments than calls"


run(main)
