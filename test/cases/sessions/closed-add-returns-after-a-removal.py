#!/usr/bin/env python3
"""A write whose app has closed must not undo the removal that the app then saves (A7).

Trigger: a write waits a round trip behind a read in its pipeline, on a far keeper. The app closes, and removes members or takes a value there,
or deletes the hash on another node. On one node the writes keep their order. After the other node's DEL, the old HSET runs last, and its field is back.
Cause: the removal may be a worker's that has just emptied its queue, and the write must then run (A9). No node can tell which it is.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude

SCRIPT = "redis.call('HSET', KEYS[1], 'beds', 'old')"


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).pipeline([("ZADD", "a", 1, "job"), ("HSET", "b", "name", "north"), ("HSET", "c", "beds", "one", "name", "north"), ("SET", "d", "one")])
        lines = [
            undone(mesh, "a", ("ZADD", "a", 2, "job"), ("ZREMRANGEBYSCORE", "a", 0, 9), ("ZCARD", "a"), 0, waits=CONTROL),
            undone(mesh, "b", ("HSET", "b", "beds", "old"), ("DEL", "b"), ("TYPE", "b"), "none", waits=CONTROL, next_node="a-1"),
            undone(mesh, "c", ("EVAL", SCRIPT, 1, "c"), ("HDEL", "c", "beds"), ("HGET", "c", "beds"), None, waits=CONTROL),
            undone(mesh, "d", ("MSET", "d", "old", "other", "old"), ("GETDEL", "d"), ("GET", "d"), None, waits=CONTROL),
        ]
        back = [line for line in lines if line]
        return bool(back), f"{len(back)} of {len(lines)} saved removals were undone {back}"


conclude(test)
