#!/usr/bin/env python3
"""A write whose app has closed must not undo the DEL that the app then saves on the same node, with no history (A7).

Trigger: a write waits a round trip behind a read in its pipeline, on a far keeper. The app closes, and deletes the key. Meanwhile
some write of another app on that node is refused or uncertain, here one that is too large. The old HSET, XADD or script then brings the key back.
Cause: server/beneath.go. Rivals.Hides is false after any unsaved write of the node. An Open, a stream's op or a Declare then takes
"return ops", though erasesRival has found that it erases a DEL.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control no write is refused)
"""

import threading
from contextlib import suppress

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude, sleep
from lib.resp import Conn


def copy_often(app: Conn) -> None:
    with suppress(OSError):
        while True:
            app.send(("SUNIONSTORE", "copy", "nobody" if CONTROL else "many"))
            sleep(0.1)


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client("a-0").pipeline([("SADD", "many", *range(first, first + 400)) for first in range(0, 10400, 400)])
        threading.Thread(target=copy_often, args=[mesh.client(NODE)], daemon=True).start()
        sleep(1)
        old = dict(a=("HSET", "a", "user", "ada"), b=("XADD", "b", "*", "what", "fire"), c=("EVAL", "redis.call('SET', KEYS[1], 'old')", 1, "c"))
        back = [line for key in old if (line := undone(mesh, key, old[key], ("DEL", key), ("TYPE", key), "none"))]
        return bool(back), f"{len(back)} of {len(old)} deleted keys came back with no conflict {back}"


conclude(test)
