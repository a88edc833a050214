#!/usr/bin/env python3
"""Counting scripts of clients that send and close must all run while another app collects the count (A9, B8).

Trigger: as in parallel-closed-scripts-are-dropped, but an open connection keeps taking the count with GETDEL.
Cause: guard/undoing.go leaves a departed client's script out if a GETDEL of its key has got ahead.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the senders wait for their replies)
"""

from _closers import COUNT, EACH, NODE, SENDERS, VISITS, count_missing, far_mesh
from lib.case import conclude


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        mesh.client(NODE).insist("SET", "ready", 1)
        missing = count_missing(mesh, "s", [("EVAL", COUNT, 1, "s")], 1, collects=True)
        return missing != 0, f"of {SENDERS * VISITS * EACH} scripts, {missing} never ran"


conclude(test)
