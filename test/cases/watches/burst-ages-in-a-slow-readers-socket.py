"""A watch ends with STALE if an app on its node's machine reads too slowly to stay within 2 s.

4,000 keys of 600 bytes are saved at once. The app takes 64 KiB from its socket three times a second, as redis-py does for a slow loop.
It gets values over 4 s after they were saved, with no error. In the control it reads without a pause.

Cause: appLags (api/server/watch_pace.go) sent a backlog unchecked until it had seen the app's pace. The sockets held all of this one.
"""

import re
import threading

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Client, Sites, site

BATCHES = 40


def write(writer: Client, saved: dict[int, float]) -> None:
    for batch in range(BATCHES):
        writer.insist("MSET", *[word for i in range(100) for word in (f"pos:{batch}:{i}", f"@{batch}@" + "x" * 600)])
        saved[batch] = now()


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32)]) as mesh:
        app, writer = mesh.client("a-1"), mesh.client("a-0")
        writer.insist("SET", "ready", 1)
        app.insist("ATOLL.WATCH", "pos:")
        saved: dict[int, float] = {}
        threading.Thread(target=write, args=[writer, saved], daemon=True).start()
        worst, batch = 0.0, 0
        while batch < BATCHES - 1 and worst <= 4:
            data = app.sock.recv(65536)
            if b"STALE" in data:
                return False, f"the watch ended with STALE, after values that were up to {worst:.1f} s late"
            for batch in map(int, re.findall(rb"@(\d+)@", data)):
                worst = max(worst, now() - saved.get(batch, now()))
            sleep(0 if CONTROL else 0.3)
        return worst > 4, f"the app got values up to {worst:.1f} s after they were saved, and no error"


conclude(test)
