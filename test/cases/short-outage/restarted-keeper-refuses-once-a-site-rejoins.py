"""A keeper that has restarted, and served well, refuses its apps from the moment that another site joins it, until a third is back.

Promise: apps on every node read and write while sites drop off and rejoin, and a restart costs only time (brief; guarantees.md);
B12, B13, B16, O4. No disk fails, and the restart is a clean SIGTERM, many seconds from any change of host. So it is not C5 to C8.

Steps, on three sites of two keepers:
1. Site c is cut off. Site b then changes sides: it loses a, and gains c.
2. a-0 is stopped with SIGTERM and started. It serves everything.
3. Site b changes back to a. Ask a-0 for 30 s.

Seen: a-0, which is the host, gives "no keeper in reach has all that this node must show" to INCR, to GET of every key from before
its restart, and to every collection and DBSIZE, for as long as c is away. Its role is "cache". Random runs met it 4 times by
themselves, also after kill -9. With --control site b spends 5 s alone in step 1, between losing a and gaining c.

Cause, from the code and a build with prints: when b changes sides, its old adverts put site a in c's view for a moment. leftUnsaved
(fresh/reminders.go) takes a's nodes for "hasty" ones, and makes reminders that name c's epoch, which they never followed. In step 3
b passes them on. a-0 has another boot by then, so stepLenders adds a loan from c-0 and c-1, and SetUnmet bars its apps until it
meets one. It does not matter how long after step 1 it restarted, nor that it stopped cleanly and saved exactly what it had shown.
"""

import os
import signal

from lib.case import SetupError, now, run, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site

ASKS = [("GET", "beds"), ("INCR", "count"), ("HGETALL", "patient"), ("DBSIZE",)]


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24), site("c", 56, 28)], [radio(pair, rtt=10) for pair in ("ab", "ac", "bc")]) as mesh:

        def islands(*sides):
            mesh.fault("split", sides=[list(side) for side in sides])
            for side in sides:
                mesh.agree(*[node for node in mesh.nodes if node[0] in side])
            sleep(3)
            for side in sides:
                mesh.client(side[-1] + "-1").insist("SET", "position:" + side[-1], now())
            sleep(2)

        def refused():
            return [f"{ask[0]}: {reply}" for ask in ASKS if isinstance(reply := mesh.ask("a-0", *ask), Refusal)]

        mesh.client("a-0").insist("SET", "beds", 40)
        mesh.client("a-0").insist("HSET", "patient", "ward", 3)
        islands("ab", "c")
        if control:
            islands("a", "b", "c")
        islands("a", "bc")
        os.kill(mesh.pids()["a-0"], signal.SIGTERM)
        until("stop", lambda: "a-0" not in mesh.pids())
        sleep(1)
        mesh.fault("start", node="a-0")
        sleep(7)
        if early := refused():
            raise SetupError(f"it refused before the site came: {early}")
        islands("ab", "c")
        end = now() + 30
        while (refusals := refused()) and now() < end:
            sleep(1)
        return bool(refusals), f"30 s after the merge a-0 refuses {len(refusals)} of 4 commands {refusals[:1]}"


run(test)
