#!/usr/bin/env python3
"""A watch ends with STALE if its node falls 2 s behind (A84, B11).

Trigger: a busy link narrows, so a queue builds up. There is no split, and the host stays. A far keeper's watch then gives neither a saved
change nor an error for up to 3.8 s. A keyspace subscriber hears "stale" as late.
Cause: api/watch/hub.go. Polls were served until the node's proof was 1.8 s old, and lagLimit then counted 2 s more from the last of those.
It showed in most tries, so a run makes up to six.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the link stays wide)
"""

import os
import threading

from lib.busy import keep_busy
from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def longest_silence(mesh: Sites, prefix: str, mbit: float) -> tuple[float, str]:
    """The longest that the watch took to give a saved write or to end, if the epoch lasts."""
    app, watch, stop = mesh.client("a-1"), mesh.client("b-1"), threading.Event()
    epoch, worst = mesh.status("b-1")["epoch"], (0.0, "")
    watch.insist("ATOLL.WATCH", prefix)
    for _ in range(8):
        threading.Thread(target=keep_busy, args=[mesh.client("a-0"), stop], daemon=True).start()
    sleep(1.5)
    mesh.fault("link", name="ab", mbit=mbit)
    until, news = now() + 4, None
    while now() < until and not isinstance(news, Refusal):
        app.insist("SET", prefix + os.urandom(4).hex(), "taken")
        saved, news = now(), watch.reply()
        worst = max(worst, (now() - saved, str(news)[:60]))
    stop.set()
    lasted = mesh.status("b-1")["epoch"] == epoch
    mesh.fault("link", name="ab", mbit=40)
    return worst if lasted else (0, "")


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 63, 62), site("b", 8, 8)], [radio("ab", rtt=40)]) as mesh:
        for mbit in 0.1, 0.08, 0.09, 0.07, 0.11, 0.06:
            sleep(6)
            waited, news = longest_silence(mesh, f"{mbit}:", 40 if CONTROL else mbit)
            if waited > 2.4:
                break
        return waited > 2.4, f"{waited:.1f} s after a write was saved, the watch gave {news}"


conclude(test)
