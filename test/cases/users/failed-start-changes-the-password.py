#!/usr/bin/env python3
"""A start that fails on its HTTP port still replaces or clears the node's password, so the next plain start has none.

Usage: FILE ATOLL_BINARY [--control]

Promise: only the flags of a start that worked are remembered (cmd/atoll/serve.go), as in 0.4.0.
Trigger: `serve --password-file=` exits with 1, because its HTTP port is taken. Then the node starts as it always has.
  The control's failed start leaves the flag out.
Cause: node.Run calls BeforeServing (RememberGuards) before it opens the HTTP port, and nothing takes the marker back.
"""

import socket
from pathlib import Path

from lib.users import listening, serving
from lib.byhand import World, judge
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _, c = world.mesh("abc")
    a.ask("SET", "patient", "private")
    password = Path(world.dir, "password")
    password.write_text("a-long-password")
    c.stop()
    c.start("--password-file", str(password))
    serving(c, "default", "a-long-password")
    c.stop()
    with socket.create_server(("127.0.0.1", c.http)):
        c.start(*([] if control else ["--password-file="]))
        if c.process.wait(20) != 1:
            raise SetupError("the start did not fail")
    c.start()
    listening(c)
    sleep(3)
    reply = c.once("GET", "patient")
    return not str(reply).startswith("NOAUTH"), f"expected NOAUTH for a client with no login, got {reply!r}"


judge(test, http=True)
