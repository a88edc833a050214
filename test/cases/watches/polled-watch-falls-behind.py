"""A watch gives each key's last value, or ends with STALE when it is 2 s behind.

An app on its node's machine empties its socket twice a second, while 1,000 keys change each second. Its copy fell ever further
behind, with no error. The control empties it every 10 ms.

Cause: appLags (api/server/watch_pace.go) sent nothing while any byte was unread, so each poll got one send of about 64 KiB.
"""

import re
from contextlib import suppress

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32)]) as mesh:
        writer, app = mesh.client("a-0"), mesh.client("a-1")
        app.insist("SET", "ready", 1)
        app.insist("ATOLL.WATCH", "pos:")
        app.sock.setblocking(False)
        saved: list[float] = []
        got, worst, start, polled = b"", 0.0, now(), now()
        while now() < start + 12:
            writer.insist("MSET", *[word for i in range(100) for word in (f"pos:{len(saved) + i}", "x" * 200)])
            saved += [now()] * 100
            while True:
                if CONTROL or now() > polled + 0.5:
                    polled = now()
                    with suppress(BlockingIOError):
                        while part := app.sock.recv(1 << 20):
                            got += part
                    if b"STALE" in got[-200:]:
                        return False, "the watch ended with STALE"
                    lacked = 1 + max(map(int, re.findall(rb"pos:(\d+)\r", got[-50000:])), default=-1)
                    worst = max(worst, polled - saved[lacked] if lacked < len(saved) else 0)
                if now() > start + len(saved) / 1000:
                    break
                sleep(0.01)
        return worst > 2, f"with its socket empty, the app lacked a write of {worst:.1f} s before"


conclude(test)
