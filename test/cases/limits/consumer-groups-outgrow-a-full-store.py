#!/usr/bin/env python3
"""A full store must not go on growing to several times its limit.

Promises: O80, O81.
Trigger: plain use. A stream fills the store. Eight groups, made beforehand, then read it without XACK. Each delivery adds a row,
and none is refused. The control reads with NOACK.
Cause: XREADGROUP sets Outcome.Grows only for a new consumer (internal/data/stream/groups.go), and that is all that sequencer.inStream (internal/island/order/streams.go) checks.
Suggested fix: let deliveries pass the limit only by a margin, such as a quarter, so that consumers can still drain a stream.
Showed: 3 of 3 runs.
"""

from lib.stores import info
from lib.byhand import judge
from lib.case import need, now
from lib.resp import Conn

LIMIT_MIB = 8


def test(world, control):
    a, _ = world.mesh("ab", "--max-store-mib", str(LIMIT_MIB))
    app, groups = Conn(a.resp), [f"crew-{i}" for i in range(8)]
    for group in groups:
        a.ask("XGROUP", "CREATE", "events", group, 0, "MKSTREAM")
        a.ask("XGROUP", "CREATECONSUMER", "events", group, "worker")
    need(30, "the store did not fill", lambda: "store is full" in app.pipeline([("XADD", "events", "*", "what", "fire")] * 200)[-1], every=0)
    end = now() + 30
    for group in groups:
        while now() < end and (got := app("XREADGROUP", "GROUP", group, "worker", "COUNT", 500, *["NOACK"] * control, "STREAMS", "events", ">")):
            if "store is full" in got:
                break
    used = int(info(a)["used_memory"]) / (1 << 20)
    return used > 2.25 * LIMIT_MIB, f"expected a store near its limit of {LIMIT_MIB} MiB; it has {used:.0f} MiB"


if __name__ == "__main__":
    judge(test)
