#!/usr/bin/env python3
"""Scripts and increments of clients that send and close must all run (A9, B8).

Trigger: plain use, with no fault. Eight senders on one machine each connect, send five commands on one key, and close.
The commands are counting scripts, or transactions of INCR and EXPIRE while other connections run a script that only reads the key.
Cause: guard/undoing.go takes any later script on the key for the app's next write, even if it only counts or reads,
and server/beneath.go (lastOrNone) then leaves the command out whole.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from _closers import COUNT, EACH, NODE, SENDERS, VISITS, count_missing, far_mesh
from lib.case import conclude


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).insist("SET", "ready", 1)
        scripts = count_missing(mesh, "s", [("EVAL", COUNT, 1, "s")], 0)
        counts = count_missing(mesh, "t", [("MULTI",), ("INCR", "t"), ("EXPIRE", "t", 1000), ("EXEC",)], 3)
        return bool(scripts or counts), f"of {SENDERS * VISITS * EACH} each, {scripts} scripts and {counts} transactions never ran"


conclude(test)
