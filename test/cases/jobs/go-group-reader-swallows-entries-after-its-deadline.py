"""A Go call of XREADGROUP BLOCK goes on after its context has ended, and takes entries that are added later. No app gets them.

Promise (docs/streams.md; A81): "A group delivers each entry at least once". docs/clients.md: "Do takes a BLOCK of any length".

Steps: no fault. A Go worker calls Do("XREADGROUP", ..., "BLOCK", 0, "NOACK", "STREAMS", key, ">") with a deadline of 0.3 s.
After the call has returned, an entry is added, and the worker calls again. Five rounds.

Expected: the second call gets the entry. Seen: it gets nothing, and the entry is not pending either. The first call, which
had returned, took it. Without NOACK it is left pending for a consumer that never saw it, until somebody claims it.

Cause (read): `exchangeWrites` and `linger` (client/cancelled.go) keep a cancelled write's connection open for 300 ms and
more, and drop its answer. This is known bug 2.1 for a group: a mend for pops alone would leave it.

In the control the entry is added 1.5 s after the call has returned.
"""

from clients._goapp import App
from lib.case import run, sleep
from lib.up import Client, SteadySites, site

ROUNDS = 5


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32)]) as mesh, App(mesh.dir, mesh.nodes["a-1"]["resp"]) as worker:
        writer, lost = Client(mesh.nodes["a-0"]["resp"]), 0
        for i in range(ROUNDS):
            key, read = f"jobs{i}", ["XREADGROUP", "GROUP", "g", "me", "NOACK"]
            writer.insist("XGROUP", "CREATE", key, "g", "$", "MKSTREAM")
            worker("PING")
            worker(*read, "BLOCK", 0, "STREAMS", key, ">", millis=300)
            sleep(1.5 if control else 0.02)
            writer.insist("XADD", key, "*", "job", i)
            sleep(3)
            lost += not worker(*read, "STREAMS", key, ">")["value"]
        return lost > 0, f"{lost} of {ROUNDS} entries never reached the worker"


run(test)
