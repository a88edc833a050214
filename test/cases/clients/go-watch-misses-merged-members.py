#!/usr/bin/env python3
"""The Go client's watch gives no event for members that a merge brings, so an app's copy of a hash stays wrong for good.

Promise: A83 and A92 (docs/watching.md: "A key's last value always arrives, also from a merge").
Trigger: one split and heal. One site sets a field of a hash in the split, and the other sets another field just after the heal.
  The app reads a hash's fields after each Changed, as the manual says.
Cause: the merged head comes ahead of its rows. The node names the key again when the rows come, but under the same version,
  and watch.show (client/watch.go) drops a Changed whose version it has shown.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the second field is set before the heal). It needs Go.
"""

from _gocalls import App
from lib.byhand import World
from lib.case import run, sleep, until
from lib.up import Sites, radio, site

KEYS = [f"ward:{i}" for i in range(400)]


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=80, mbit=10)]) as mesh, World(binary) as world:

        def write(node: str, field: str) -> None:
            conn = mesh.conn(node)
            for key in KEYS:
                conn.send(("HSET", key, field, 1))
                sleep(0.005)
            for _ in KEYS:
                conn.reply()

        apps = {node: App(world, "mirror", mesh.nodes[node]["resp"]) for node in ("a-1", "b-1")}
        for app in apps.values():
            app.begin()
        write("a-1", "old")
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        for node in apps:
            mesh.bulk(node, 800)
            write(node, node)
        if control:
            write("b-1", "last")
        sleep(21)  # The client reads a key again by itself if a call has named it in the last 20 s.
        mesh.fault("heal")
        if not control:
            write("b-1", "last")
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(4)
        sizes = dict(zip(KEYS, mesh.conn("a-1").pipeline([("HLEN", k) for k in KEYS])))
        wrong = {node: sum(app.said(f"event 1 {k} ")[-1].split()[3] != str(sizes[k]) for k in KEYS) for node, app in apps.items()}
        return any(wrong.values()), f"expected each app's copies of {len(KEYS)} hashes to end right; these many lack fields: {wrong}"


run(test)
