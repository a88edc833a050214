"""In a merge over a long link, the host's own site can save no write under a new ID until the list of changed keys has come.

Promise: writes may be refused for up to 5 s, during an election, and merges do not stall them (brief; B12, B16, B18).
The Go client sends all but Set and MSet under an ID.

Steps, on two sites of two keepers, with a satellite link (1.2 s, 2 Mbit/s):
1. Split. Each site saves 20,000 keys under IDs. Heal, and wait until all follow one host.
2. For 25 s, eight apps at the host's own site send ATOLL.ONCE new-id SET new-key.

Seen: TRYAGAIN "the key is still on its way from the other side of a merge", and no write saved for 9 s or more. The time grows with
the other side's changes. At 600 ms and 0.5 Mbit/s, refusals last for 11 to 18 s, and an app saves a fifth as many writes.
New: bin/atoll-0.6.0 refuses none. With --control the same writes have no ID.

Cause: completeID (order/unmerged.go) asks the other side about each ID until the list has come, and a write waits only 1 s for
that. A retry under a new ID asks anew. The journal gives the cost as one round trip, but any trip over 1 s, queues included, is a refusal.
"""

import os
import threading
from itertools import pairwise

from lib.case import now, run, sleep
from lib.up import Sites, radio, site

RTT, MBIT, KEYS, APPS, SECONDS = 1200, 2, 20_000, 8, 25


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24)], [radio("ab", rtt=RTT, mbit=MBIT)]) as mesh:
        mesh.split("b")
        for name in "ab":
            mesh.agree(f"{name}-0", f"{name}-1")
            app = mesh.client(f"{name}-0")
            app.insist("SET", name, 1)
            for first in range(0, KEYS, 500):
                app.pipeline([("ATOLL.ONCE", f"{name}{n}", "SET", f"{name}:{n}", os.urandom(20).hex()) for n in range(first, first + 500)])
        mesh.fault("heal")
        mesh.agree()
        began, saved, refused = now(), [], []

        def write(number):
            app, count = mesh.client("a-1"), 0
            while now() < began + SECONDS:
                count += 1
                name = f"new:{number}:{count}"
                reply = app(*(() if control else ("ATOLL.ONCE", name)), "SET", name, 1)
                (saved if reply == "OK" else refused).append(now() - began)
                sleep(0.05)

        apps = [threading.Thread(target=write, args=(n,)) for n in range(APPS)]
        for app in apps:
            app.start()
        for app in apps:
            app.join()
        times = [0, *sorted(saved), SECONDS]
        gap, last = max(b - a for a, b in pairwise(times)), max(refused, default=0)
        return last > 5, f"{len(saved)} saved and {len(refused)} refused, the last {last:.0f} s after the election; none saved for {gap:.1f} s"


run(test)
