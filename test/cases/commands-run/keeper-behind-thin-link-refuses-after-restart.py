"""A keeper that used one hash behind a thin link refuses every read after a restart in a split (B16, A18).

Trigger: a site's link is too thin for the feed, and an app there saves one HSET. The link fails, and the site serves by
itself. Long after that, the app's keeper is stopped with SIGTERM and started. It then refuses all reads until the link is
back, also of old keys that it gave just before, and that the site's other keeper still gives.
Cause: internal/role/cache/gifts.go, Give, cannot give a collection's rows, so it never sets given. Shown, in bequest.go,
then saves all the records that the host had, without their keys, and the next run takes them as its floor for every key.
Fix: save the keys that could not be given, and refuse only those.
Seen: 3 of 3 runs. The control has a SET in place of the HSET.
"""

import os
import signal

from lib.behind import far_site, keep_busy
from lib.case import eventually, need, now, run, sleep
from lib.resp import Refusal


def test(binary, control):
    with far_site(binary, 0.3) as mesh:
        app = mesh.at("b-0")
        eventually("the first write", lambda: app("SET", "quiet", 1) == "OK")
        stop = keep_busy(mesh)
        sleep(8)
        write = ("SET", "ward", 1) if control else ("HSET", "ward", "beds", 1)
        eventually("a write over the thin link", lambda: not isinstance(app(*write), Refusal))
        mesh.split("b")
        stop.set()
        sleep(10)
        eventually("a read in the split", lambda: app("GET", "quiet") == "1")
        os.kill(mesh.pids()["b-0"], signal.SIGTERM)
        need(8, "the node did not stop", lambda: "b-0" not in mesh.pids())
        sleep(0.3)
        mesh.fault("start", node="b-0")
        end = now() + 12
        while isinstance(got := mesh.at("b-0")("GET", "quiet"), Refusal) and now() < end:
            sleep(0.2)
        return got != "1", f"expected the old key's value 1 within 12 s of the restart, got {got!r}"


run(test)
