#!/usr/bin/env python3
"""Consumers that ask for their own pending entries do not stop other apps' writes.

Promises: B12, A12.
Trigger: plain use. A group has 30,000 pending entries. 200 consumers, which own none, each repeat
XREADGROUP GROUP g me COUNT 10 STREAMS s 0, one command at a time. In the control those entries were read with NOACK.
Cause, by reading: deliverAgain (internal/data/stream/pending.go) walks the whole group's pending entries to find one
consumer's. inStream (internal/island/order/streams.go) seems not to make that wait its turn, as a large query does.
Suggested fix: index pending entries by consumer, and let long stream commands take turns with the long scripts.
Showed: 5.7 s in one run as it is, so a faster machine may need more entries. With 90,000 and 50 consumers, 7.7 s in one run.
"""

from lib.load import Crowd, Pinned, Small, fill, verdict
from lib.byhand import judge
from lib.case import sleep


def test(world, control):
    mesh = Pinned(world)
    conn = mesh.conn("a")
    fill(conn, [["XGROUP", "CREATE", "s", "g", 0, "MKSTREAM"]])
    fill(conn, [["ATOLL.EXEC"] + [5, "XADD", "s", "*", "a", "b"] * 150] * 200)
    fill(conn, [["XREADGROUP", "GROUP", "g", f"w{i}", "COUNT", 1000, *["NOACK"] * control, "STREAMS", "s", ">"] for i in range(30)], depth=1)
    apps = [Small(mesh, node) for node in "acd"]
    Crowd(mesh, "b", 200, again=[("XREADGROUP", "GROUP", "g", "me", "COUNT", 10, "STREAMS", "s", 0)])
    sleep(12)
    return verdict(apps)


if __name__ == "__main__":
    judge(test)
