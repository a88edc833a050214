"""An uncertain EXPIRE ends a collection with the members that its own session saved after that deadline.

Promise: A7. A fix caused it; 0.4.0 keeps the members.
Trigger: one split leaves EXPIRE cart 3 uncertain. Over 3 s later the app saves HSET cart new 2. If the EXPIRE ran, that is a
new hash; if not, the old one has no deadline. After the merge the key is gone, and the field is only a conflict. So with SADD.
Cause: WithRows (internal/data/record/head.go) now keeps the base, so the head folds with the ended one and takes its timer.
In the control the EXPIRE is answered before the split.
"""

from _doubt import Doubt
from lib.case import run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Doubt() as mesh:
        mesh.cut(("HSET cart old 1", "EXPIRE cart 3"), ("SADD crew old", "EXPIRE crew 3"), answered=control)
        mesh.await_islands()
        sleep(5)
        mesh.apps[0].insist("HSET", "cart", "new", 2)
        mesh.apps[1].insist("SADD", "crew", "new")
        mesh.merge()
        got = mesh.near.insist("HGET", "cart", "new"), mesh.near.insist("SISMEMBER", "crew", "new")
        return got != ("2", 1), f"expected the saved field and member, ('2', 1); got {got}"


run(test)
