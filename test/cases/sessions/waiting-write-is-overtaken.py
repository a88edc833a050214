#!/usr/bin/env python3
"""A write that waits in its node must go before a later write of its key from another connection of its machine.

Trigger: a write waits a round trip behind a read in its pipeline, on a far keeper. The app closes, and writes that key on another connection.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude

SCRIPT = "redis.call('HSET', KEYS[1], 'beds', 'old')"


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        app = mesh.client(NODE)
        app.pipeline([("ZADD", "a", 1, "job"), ("HSET", "b", "beds", "one", "name", "north"), ("SET", "c", "one"), ("SET", "draft", "first")])
        lines = [
            undone(mesh, "a", ("ZADD", "a", 2, "job"), ("ZREMRANGEBYSCORE", "a", 0, 9), ("ZCARD", "a"), 0, waits=CONTROL),
            undone(mesh, "b", ("EVAL", SCRIPT, 1, "b"), ("HDEL", "b", "beds"), ("HGET", "b", "beds"), None, waits=CONTROL),
            undone(mesh, "c", ("MSET", "c", "old", "other", "old"), ("GETDEL", "c"), ("GET", "c"), None, waits=CONTROL),
            undone(mesh, "draft", ("RENAME", "draft", "report"), ("SET", "draft", "next"), ("MGET", "report", "draft"), ["first", "next"], waits=CONTROL),
        ]
        wrong = [line for line in lines if line] + [f"{key} has conflicts" for key in ("a", "b", "c", "draft", "report") if app.insist("ATOLL.CONFLICTS", key)]
        return bool(wrong), f"{len(wrong)} of {len(lines)} later writes went first {wrong}"


conclude(test)
