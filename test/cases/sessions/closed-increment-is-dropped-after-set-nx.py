#!/usr/bin/env python3
"""An increment runs even if its client closes (A9).

Trigger: an INCR waits a round trip behind a read in its pipeline, and its app closes. Another app of the machine starts the counter
with SET k 0 NX, as limiters do. In either order the count would be 1.
Cause: server/beneath.go puts the INCR before that rival, and Ahead.Beneath then leaves it out, as if a plain SET had hidden it.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for its replies)
"""

from _overtaken import far_mesh, undone
from lib.case import CONTROL, conclude


def test() -> tuple[bool, str]:
    with far_mesh() as mesh:
        lost = undone(mesh, "k", ("INCR", "k"), ("SET", "k", 0, "NX"), ("GET", "k"), "1", waits=CONTROL)
        return bool(lost), lost or "the count is 1"


conclude(test)
