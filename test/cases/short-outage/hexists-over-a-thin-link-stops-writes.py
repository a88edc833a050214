"""A few HEXISTS stop a site's reads and writes, if its link is too thin for the feed.

Promises: B12, O84 (such a site works as far as the link carries its commands).
Trigger: over 0.3 Mbit/s, an app asks whether 30 fields of 16 kB exist. The replies are 4 bytes each. They get STALE, and
the site's SETs are then UNCERTAIN for over 5 s. A fix caused it: 0.4.0 answers all in 0.1 s.
Cause: askForRows (internal/role/cache/traces.go) fetches the whole state of each named row, whatever the query gives.
So HEXISTS and HSTRLEN bring the values. The control's fields are short.
"""

import os
import threading

from lib.busy import keep_busy
from lib.case import SetupError, now, run, sleep
from lib.up import SteadySites, radio, site

FIELDS = range(30)


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63, 62), site("b", 16, 15)], [radio("ab", rtt=40)]) as mesh:
        app = mesh.at("b-0")
        if any(app("HSET", "photos", i, os.urandom(16 if control else 16000)) != 1 for i in FIELDS):
            raise SetupError("a photo was refused")
        sleep(2)
        mesh.fault("link", name="ab", mbit=0.3)
        for node in "a-0", "a-1", "a-2":
            threading.Thread(target=keep_busy, args=[mesh.at(node), threading.Event()], daemon=True).start()
        sleep(12)
        if app("SET", "beds", 1) != "OK":
            raise SetupError("the site does not write")
        start = now()
        found = app.pipeline([("HEXISTS", "photos", i) for i in FIELDS]).count(1)
        while app("SET", "beds", 2) != "OK" and now() < start + 20:
            sleep(0.1)
        wait = now() - start
        return found < len(FIELDS) or wait > 5, f"{found} of {len(FIELDS)} HEXISTS were served, and the next SET was saved after {wait:.1f} s"


run(test)
