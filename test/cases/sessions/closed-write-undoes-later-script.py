#!/usr/bin/env python3
"""A write whose app has closed must not replace what the app then saves on the same node, with no history (A7, B5).

Trigger: plain use, on a far keeper. A write waits a round trip behind a read in its pipeline. The app closes, and saves a script or a RENAME
on that key. The old HSET or HDEL then runs last, and no conflict keeps the new value. An old XTRIM so removes a later XADD.
Cause: guard/rivals.go. A script or a Copy is noted only as "tried" on the key, which Last takes as harmless to an Open or a stream's op,
and the rows that it writes are not noted. So the request is not contested, and server/delayed.go spares no value of the own node.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude

SCRIPT = "redis.call('HSET', KEYS[1], 'beds', 'new')"


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).insist("HSET", "draft", "beds", "new")
        pairs = dict(
            a=(("HSET", "a", "beds", "old"), ("EVAL", SCRIPT, 1, "a"), ("HGET", "a", "beds"), "new"),
            b=(("HDEL", "b", "beds"), ("EVAL", SCRIPT, 1, "b"), ("HGET", "b", "beds"), "new"),
            c=(("HSET", "c", "beds", "old"), ("RENAME", "draft", "c"), ("HGET", "c", "beds"), "new"),
            d=(("XTRIM", "d", "MAXLEN", 0), ("XADD", "d", "*", "what", "fire"), ("XLEN", "d"), 1),
        )
        lost = [line for key, commands in pairs.items() if (line := undone(mesh, key, *commands, waits=CONTROL))]
        return bool(lost), f"{len(lost)} of {len(pairs)} saved writes were undone with no conflict {lost}"


conclude(test)
