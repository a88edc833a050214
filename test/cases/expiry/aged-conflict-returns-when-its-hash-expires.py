#!/usr/bin/env python3
"""A conflict that --history-age has removed must stay removed.

Promises: A48, and conflicts.md ("Removal is final").
Trigger: both sides of a split set one field. The conflict ages out. The hash then expires, and the conflict is listed again, until
the host tidies the row: up to 10 minutes, or for as long as a node is away. The control deletes the hash.
Cause: Inspection.underHead (internal/storage/store/member_conflicts.go) lists Head.Lost of a hidden row without the horizon.
Suggested fix: call it on State.Without(horizon), as sequencer.runOnRow does.
Showed: 3 of 3 runs.
"""

from lib.stores import island, losers
from lib.byhand import judge, split
from lib.case import need, sleep


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd", "--history-age", "5s")
    split([a, b], [c, d])
    island(a, b)
    island(c, d)
    c.ask("HSET", "patient", "bed", "south")
    sleep(0.1)
    a.ask("HSET", "patient", "bed", "north")
    split()
    island(*nodes)
    need(10, "no conflict", lambda: losers(a, ["patient"])[0])
    need(30, "the conflict did not age", lambda: not losers(a, ["patient"])[0])
    a.ask(*(("DEL", "patient") if control else ("PEXPIRE", "patient", 100)))
    sleep(3)
    listed = [entry["value"] for entry in losers(a, ["patient"])[0]]
    return bool(listed), f"expected the removed conflict to stay gone; got {listed}"


if __name__ == "__main__":
    judge(test)
