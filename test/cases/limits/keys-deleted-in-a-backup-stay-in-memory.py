#!/usr/bin/env python3
"""Deleted keys are freed in 10 to 30 s, also if a backup was running.

Promise: A43.
Trigger: plain use. 5,000 keys are deleted while a keeper holds a snapshot for 22 s, as for a backup or export of that length. That keeper
then keeps them all, until later deletes start new rounds. The control takes no snapshot.
Cause: Store.dropRows (internal/storage/store/markers.go) skips the rows that a snapshot has, but Reap notes the floor as done all the same.
Suggested fix: have a reap that skipped rows run again once the last snapshot goes.
Showed: 3 of 3 runs.
"""

from lib.stores import bulk, info
from lib.byhand import judge
from lib.case import sleep, within


def test(world, control):
    a, _ = nodes = world.mesh("ab")
    keys = [f"session:{i}" for i in range(5000)]
    bulk(a, [("SET", k, 1) for k in keys])
    snapshot = None if control else a.ask("ATOLL.SNAPSHOT")
    bulk(a, [("DEL", k) for k in keys])
    if snapshot:
        for _ in range(22):
            a.ask("ATOLL.DUMPAT", keys[0], snapshot)
            sleep(1)
        a.ask("ATOLL.RELEASE", snapshot)

    def kept():
        return [int(info(n)["tombstones"]) for n in nodes]

    return not within(30, lambda: not any(kept())), f"expected no deleted key in memory; the keepers have {kept()}"


if __name__ == "__main__":
    judge(test)
