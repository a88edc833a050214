#!/usr/bin/env python3
"""Mixed releases work together (O55), and a Go Client moves to another node when its own fails (A89).

Trigger: release 0.4.0 founded the mesh with a given secret. A node of this release starts on an empty folder while its link is
down, and an app connects to it. The link comes up. When that node stops, every call of the app fails for good.
Cause: server/token_names.go. The session began nameless and stays so, and a node of 0.4.0 takes that for another mesh's token.
It showed in every run.
Usage: OLD_ATOLL=atoll-0.4.0 python3 FILE ATOLL_BINARY [--control]    (the control has the link up from the start). It needs Go.
"""

import os
from pathlib import Path

from _goapp import App
from lib.byhand import Node, World, judge, settle, split
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    old, secret = os.environ.get("OLD_ATOLL", world.binary), Path(world.dir, "given")
    secret.touch(0o600)
    secret.write_text(os.urandom(24).hex())
    a, b, c = (Node(world, name, ["--ram-gib", str(64 - i), "--beacons=false", "--secret-file", str(secret)]) for i, name in enumerate("abc"))
    world.run("init", "--dir", a.dir, "--id", "a", "--secret-file", str(secret), binary=old)
    for node in a, b:
        node.binary = old
        node.start("--seed", f"127.0.0.1:{a.mesh},127.0.0.1:{b.mesh}")
    settle([a, b])
    if not control:
        split([a, b], [c])
    c.start("--seed", f"127.0.0.1:{a.mesh}")
    sleep(3)
    with App(world.dir, c.addr, a.addr, b.addr) as app:
        first = app.begin("GET", "beds")
        sleep(0.5)
        split()
        settle([a, b, c])
        app.end(first)
        a.ask("SET", "beds", 7)
        sleep(2)
        c.stop()
        results = [app("GET", "beds") for _ in range(3)]
    return any(result["value"] != "7" for result in results), f"after its node had stopped, the app got {results[-1]}"


judge(main)
