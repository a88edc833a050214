#!/usr/bin/env python3
"""A closed write that has waited in its node goes before what another node has saved since (docs/internals/write-order.md).

Trigger: as in closed-pipeline-replaces-other-nodes, but the old write is a script or a DEL of a hash.
The old write runs last, and no conflict keeps what it has replaced.
Cause: island/order/departed.go looks only at the written key or row, and not inside a script.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).insist("HSET", "b", "name", "north")
        pairs = dict(
            a=(("EVAL", "redis.call('SET', KEYS[1], 'old')", 1, "a"), ("SET", "a", "new"), ("GET", "a"), "new"),
            b=(("DEL", "b"), ("HSET", "b", "beds", "new"), ("HGET", "b", "beds"), "new"),
        )
        lost = [line for key, commands in pairs.items() if (line := undone(mesh, key, *commands, waits=CONTROL, next_node="a-1"))]
        return bool(lost), f"{len(lost)} of {len(pairs)} saved writes were undone with no conflict {lost}"


conclude(test)
