#!/usr/bin/env python3
"""A Go client reads from a sound node beside it (B16, A89), whatever its user.

Trigger: plain use. This is test/cases/clients/go-short-deadlines-never-read.py, for a user with a key pattern, as docs/users.md advises. The app's site
is 600 ms from the host, and it gives each call 500 ms. No read is ever served.
Cause: client/stay.go, probe reads the key "atoll:probe". This user gets NOPERM, which counts as served but teaches the session nothing, so
each new connection's first read waits for the host again. By the code, such a user's probe also takes a STALE node for a sound one.
Fix: probe with the stopped call's own read or key.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's user may also read atoll:probe). It needs Go.
"""

import os

from _gocalls import App
from lib.byhand import World, judge
from lib.case import SetupError, sleep
from lib.up import Mesh, radio, site


def main(world: World, control: bool) -> tuple[bool, str]:
    with Mesh(world.binary, dict(sites=[site("a", 64, 32), site("b", 8, 8)], links=[radio("ab", rtt=600)])) as m:
        rules = ["on", ">secret", "+@all", "~beds*"] + ["~atoll:probe"] * control
        if m.ask("a-0", "SET", "beds", 12) != "OK" or m.ask("a-0", "ACL", "SETUSER", "ward", *rules) != "OK":
            raise SetupError("the first writes were refused")
        sleep(3)
        os.environ.update(APP_USER="ward", APP_PASSWORD="secret")
        app = App(world, "hurried", m.nodes["b-0"]["resp"], m.nodes["b-1"]["resp"])
        app.begin()
        served = int(app.line("served").split()[1])
        return served < 10, f"{served} of 20 reads were served, with no fault"


judge(main)
