#!/usr/bin/env python3
"""A full store must refuse only what would grow it.

Promises: sizing.md ("A write that would grow a full store gets ERR"), A51.
Trigger: in a full store, SET NX, SETNX or SET GET of over 38 bytes meets a collection. It would write nothing, and gets "the
store is full". So does a SET of 50 bytes over a hash of 60 kB. The control has room. A fix caused it: 0.4.0 answers as Redis does.
Cause: refusedFrom (internal/island/order/room.go) takes any Set with the status OtherType for growth, whatever its condition.
"""

from lib.byhand import World, judge
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--max-store-mib", "64" if control else "8")
    app = Conn(a.resp)
    app("HSET", "ward", "plan", "x" * 60000)
    for i in range(200):
        app("SET", f"photo:{i}", "x" * 60000)
    replies = [app("SETNX", "ward", "y" * 50), app("SET", "ward", "y" * 50, "NX")]
    return replies != [0, None], f"expected 0 and nil; got {replies}"


if __name__ == "__main__":
    judge(test)
