#!/usr/bin/env python3
"""After `atoll recover`, a session whose token names lost writes must not be told for ever to try again.

Usage: FILE ATOLL [--control]. The control takes its token after the recovery.
"""

import time

from lib.byhand import Node, World, judge, settle
from lib.case import SetupError
from lib.resp import Conn, Refusal


def token_of_write(node: Node) -> str:
    app = Conn(node.resp, 15)
    if (reply := app("SET", "beds", 12)) != "OK":
        raise SetupError(f"SET got {reply}")
    return app("ATOLL.SESSION")


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = nodes = world.mesh("ab")
    token = token_of_write(a)
    for node in nodes:
        node.stop()
    for node in nodes:
        node.wipe()
    if (done := world.run("recover", "--dir", a.dir, "--id", a.name)).returncode:
        raise SetupError(f"recover failed: {done.stderr}")
    for node in nodes:
        node.start()
    settle(nodes)
    b.ask("GET", "beds")  # a session with no token is served
    if control:
        token = token_of_write(a)
    app, end = Conn(b.resp, 15), time.monotonic() + 15
    if isinstance(reply := app("ATOLL.SESSION", token), Refusal):
        raise SetupError(f"the token got {reply}")
    while (waiting := str(reply := app("GET", "beds")).startswith(("STALE", "TRYAGAIN"))) and time.monotonic() < end:
        time.sleep(0.2)
    return waiting, f"on the recovered mesh, the token's last read got {reply}"


judge(main)
