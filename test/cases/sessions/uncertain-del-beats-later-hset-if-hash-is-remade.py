"""An uncertain DEL of a hash beats its own session's later HSET, if the other side writes any field meanwhile.

Promises: A7, A66. A fix caused it; 0.4.0 keeps both fields.
Trigger: one split leaves DEL beds uncertain. The app saves HSET beds south 2, and another app HSET beds north 3 across the split.
After the merge only north is there, and south is a conflict.
Cause: the remade hash has a base above the pin, so it comes first in unite (internal/data/record/head.go). The pinned head
still has the deleted base, so e.deleted.Has(other.base.dot) beats it.
In the control the DEL is answered before the split.
"""

from _doubt import Doubt
from lib.case import run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Doubt() as mesh:
        mesh.cut(("HSET beds old 1", "DEL beds"), answered=control)
        mesh.await_islands()
        mesh.apps[0].insist("HSET", "beds", "south", 2)
        sleep(2)
        mesh.near.insist("HSET", "beds", "north", 3)
        mesh.merge()
        got = sorted(mesh.near.insist("HKEYS", "beds"))
        return got != ["north", "south"], f"expected the fields north and south; got {got}"


run(test)
