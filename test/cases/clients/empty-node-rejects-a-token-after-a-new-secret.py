#!/usr/bin/env python3
"""A node that cannot serve a session refuses it for now, and a Go Client then moves on (A21, A89).

Trigger: a mesh that was founded with a given secret has changed it. A node starts on an empty folder while its link is down.
An app whose node stops tries that one next. It calls the token another mesh's, and the app's call fails as rejected.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control keeps the first secret). It needs Go.
"""

from pathlib import Path

from _goapp import App
from lib.byhand import Node, World, judge, settle, split
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    given, made = Path(world.dir, "given"), Path(world.dir, "made")
    for file in given, made:
        file.touch(0o600)
    given.write_text(world.run("new-secret", "--new-mesh").stdout)
    a, b, c, new = (Node(world, name, ["--ram-gib", str(64 - i), "--beacons=false"]) for i, name in enumerate("abcd"))
    world.run("init", "--dir", a.dir, "--id", "a", "--secret-file", str(given))
    made.write_text(world.run("new-secret", "--dir", a.dir, "--secret-file", str(given)).stdout)
    seeds = "--seed", f"127.0.0.1:{a.mesh},127.0.0.1:{b.mesh}"
    secrets = ["--secret-file", str(given)]
    for secrets in secrets, secrets if control else ["--secret-file", str(made), "--old-secret-file", str(given)]:
        for node in a, b, c:
            node.stop()
            node.start(*seeds, *secrets)
        settle([a, b, c])
    split([a, b, c], [new])
    new.start(*seeds, *secrets)
    sleep(3)
    with App(world.dir, c.addr, new.addr, a.addr) as app:
        app("SET", "beds", 7)
        c.stop()
        results = [app("GET", "beds") for _ in range(3)]
    return any(result["value"] != "7" for result in results), f"after its node had stopped, the app got {[r['error'] or r['value'] for r in results]}"


judge(main)
