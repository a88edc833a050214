"""An uncertain write must not undo its session's later ones (A7).

Trigger: one split leaves an EXPIRE and a SET of two hashes uncertain. Another app adds a field before that deadline.
The first app then saves a field of the one, and counts on a field of the other.
In the control the first writes are answered before the split, and the SET is an HSET.
"""

from _doubt import Doubt
from lib.case import run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Doubt() as mesh:
        mesh.cut(
            ("HSET cart old 1", "EXPIRE cart 7"),
            ("HSET beds free 40", "HSET beds used 1" if control else "SET beds closed"),
            answered=control,
        )
        mesh.near.insist("HSET", "cart", "other", 3)
        mesh.await_islands()
        sleep(6)
        cart, beds = mesh.apps
        cart.insist("HSET", "cart", "new", 2)
        beds.insist("HINCRBY", "beds", "free", 2)
        mesh.merge()
        got = [mesh.near.insist(*read.split()) for read in ("HGET cart new", "HGET beds free")]
        return got != ["2", "42"], f"expected ['2', '42']; got {got}"


run(test)
