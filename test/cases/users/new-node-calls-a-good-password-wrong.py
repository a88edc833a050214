#!/usr/bin/env python3
"""A19, O64, A89: a node with an empty disk never answers from it, and a client moves on when its node cannot serve.

Trigger: a node has a new disk, or is new, and has yet to reach the mesh. It answers a good user's AUTH with WRONGPASS (over HTTP, 401),
where reads get STALE. Clients take that as final: `atoll get --resp NEW,SOUND`, and so the Go client, fails with "wrong password"
and does not try the sound node. ACL LIST there says that `default` is on, with all rights.
Cause: internal/api/server/login.go, logIn answers from the empty table, and client/call.go ends a call at ErrAuth.
Fix: until logins.met, answer an unknown user's AUTH and HELLO with TRYAGAIN or LOADING.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control's node keeps its disk, and is cut off just the same.
"""

from pathlib import Path

from lib.users import listening, must, serving
from lib.byhand import World, judge, split
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc")
    must(a.ask("SET", "beds", "12"))
    must(a.ask("ACL", "SETUSER", "app", "on", ">a-long-password", "~*", "+@all"))
    Path(world.dir, "password").touch(0o600)
    Path(world.dir, "password").write_text("a-long-password\n")
    c.stop()
    if not control:
        c.wipe()
    split([a, b], [c])
    c.start()
    listening(c)
    sleep(3)
    serving(a, "app", "a-long-password")
    answer = Conn(c.resp)("AUTH", "app", "a-long-password")
    done = world.run("get", "beds", "--resp", f"{c.addr},{a.addr}", "--user", "app", "--password-file", "password")
    return answer.startswith("WRONGPASS") and done.returncode != 0, (
        f"expected 12 from the sound node; AUTH with the right password got {answer[:9]!r}, and atoll get with both addresses {(done.stdout + done.stderr).strip()!r}"
    )


if __name__ == "__main__":
    judge(main)
