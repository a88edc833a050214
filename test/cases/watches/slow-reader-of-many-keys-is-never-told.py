"""A watch gives each key's last value, or ends with STALE when it is 2 s behind.

An app on its node's machine reads 200 values a second, while 1,000 different keys change in each. What it reads grows ever older,
with no error. In the control the same writes go to 30 keys.

Cause: appLags (api/server/watch_pace.go) only delays sends, so that a key's values replace each other. It ends no watch, however
long its bytes stay unread.
"""

import re
import threading
from contextlib import suppress

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Client, Sites, site


def write(writer: Client, end: float) -> None:
    sent = 0
    with suppress(OSError):
        while now() < end:
            keys = [i % 30 if CONTROL else sent + i for i in range(100)]
            writer.insist("MSET", *[word for key in keys for word in (f"pos:{key}", f"@{now():.3f}@" + "x" * 200)])
            sent += 100
            sleep(0.1)


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32)]) as mesh:
        app = mesh.client("a-1")
        app.insist("SET", "ready", 1)
        app.insist("ATOLL.WATCH", "pos:")
        worst, end = 0.0, now() + 8
        threading.Thread(target=write, args=[mesh.client("a-0"), end + 1], daemon=True).start()
        while now() < end:
            if "STALE" in (message := str(app.reply())):
                return False, "the watch ended with STALE"
            if stamp := re.search(r"@([\d.]+)@", message):
                worst = max(worst, now() - float(stamp[1]))
            sleep(0.005)
        return worst > 4, f"the oldest value that the app read was {worst:.1f} s old"


conclude(test)
