#!/usr/bin/env python3
"""A DEL of a stream removes only the entries that its side had (docs/streams.md, B15).

Trigger: site b adds an entry in a split. In the merge site a adds one too, and so gets the key's head. A second split cuts that
merge. Site a reads the stream, without b's entry, and deletes it. After the heal b's entry is neither there nor a conflict.
Cause: site b's host joined the stream's runs after the cut, and the DEL took all the records under that chore's head.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control site a adds nothing in the merge)
"""

from lib.case import CONTROL, SetupError, conclude, sleep, within
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        app, there = mesh.client("a-1"), mesh.client("b-1")

        def part() -> None:
            mesh.split("b")
            mesh.agree("b-0", "b-1")
            mesh.agree("a-0", "a-1")
            sleep(2)

        def heal(mbit: int) -> None:
            mesh.fault("link", name="ab", mbit=mbit)
            mesh.fault("heal")
            mesh.agree()

        app.insist("XADD", "jobs", "*", "job", "old")
        sleep(1)
        part()
        mesh.bulk("b-1", 2400)
        there.insist("XADD", "jobs", "*", "job", "far")
        there.insist("SET", "last", 1)
        heal(1)
        sleep(2)
        if not CONTROL:
            app.insist("XADD", "jobs", "*", "job", "near")
        part()
        if "far" in str(app.insist("XRANGE", "jobs", "-", "+")):
            raise SetupError("the merge was not cut short")
        app.insist("DEL", "jobs")
        heal(40)
        if not within(15, lambda: app("GET", "last") == "1"):
            raise SetupError("the merge did not end")
        sleep(2)
        left = [there.insist("XRANGE", "jobs", "-", "+"), there.insist("ATOLL.CONFLICTS", "jobs")]
        return "far" not in str(left), f"expected 'far' among the entries or the conflicts, and got {left}"


conclude(test)
