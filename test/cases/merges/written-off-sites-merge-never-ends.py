#!/usr/bin/env python3
"""A written-off site's merge must end, and all nodes must then list the same conflicts.

Promises: B13, A34, A39, and upgrading.md (`status --wait` succeeds in a whole, quiet mesh).
Trigger: counters expire on all nodes. In a split the far site counts on them anew, as a rate limiter does. It is written off,
the near site frees the markers, and the link returns. The merge stays "under way, at 99%" with no end. The near nodes list each
count twice, under two versions, and the far nodes once. The control writes nothing off.
A fix caused it: release 0.4.0 settles, and keeps the 20 as the value, since an expiry beats no write.
Cause (from reading): freedTimes now has the ended base's stamp + 1. A count begun after the expiry keeps that base's stamp, with
an era, so Floor.Outlived (internal/data/record/outlived.go) takes it for a loser. The store that finds it lists it with its era,
and the record of State.Rescue archives it with none, so the first entry is never taken for archived.
"""

from typing import Any

from lib.byhand import Node, World, judge, split
from lib.case import SetupError, need, sleep
from lib.resp import Conn, Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", "--role", "keeper")
    keys = [f"rate:{i}" for i in range(200)]

    def each(node: Node, command: str, *more: int) -> list[Any]:
        replies = Conn(node.resp).pipeline([(command, k, *more) for k in keys])
        if refused := [r for r in replies if isinstance(r, Refusal)]:
            raise SetupError(refused[0])
        return replies

    each(a, "INCR")
    each(a, "PEXPIRE", 10)
    sleep(2)
    split([a, b], [c, d])
    sleep(6)
    each(c, "INCRBY", 20)
    for name in "" if control else "cd":
        if (done := a.cli("forget", "--lost", name)).returncode:
            raise SetupError(done.stderr)
    Conn(a.resp).pipeline([("SET", f"session:{i}", 1, "PX", 10) for i in range(1500)])
    sleep(1)
    if not control:
        need(40, "nothing was freed", lambda: "tombstones:0\r" in a.ask("INFO"))
    split()
    sleep(5)
    settled = a.cli("status", "--wait", "26s").returncode == 0
    listed = {n.name: sum(map(len, each(n, "ATOLL.CONFLICTS"))) for n in nodes}
    broken = not settled or len(set(listed.values())) > 1
    return broken, f"expected a settled mesh with one history 30 s after the heal; settled: {settled}; conflicts of 200 keys, by node: {listed}"


if __name__ == "__main__":
    judge(test)
