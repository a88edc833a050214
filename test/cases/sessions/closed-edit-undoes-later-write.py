#!/usr/bin/env python3
"""A write whose app has closed must not undo what the app then saves on the same node, with no history (A7).

Trigger: plain use, on a far keeper. A write waits a round trip behind a read in its pipeline. The app closes, and saves a write that is
no plain SET or DEL of the key. The old SETRANGE then overwrites the new value.
Cause: guard/rivals.go. Such a rival counts as "tried", which is harmless to an edit or an Open, and is no delete to erasesRival.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import NODE, far_mesh, undone
from lib.case import CONTROL, conclude


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).insist("SET", "a", "one")
        pairs = dict(
            a=(("SETRANGE", "a", 0, "old"), ("SET", "a", "new", "XX"), ("GET", "a"), "new"),
        )
        lost = [line for key, commands in pairs.items() if (line := undone(mesh, key, *commands, waits=CONTROL))]
        return bool(lost), f"{len(lost)} of {len(pairs)} saved writes were undone with no conflict {lost}"


conclude(test)
