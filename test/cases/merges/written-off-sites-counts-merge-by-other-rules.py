#!/usr/bin/env python3
"""A written-off site returns. Its SET loses to a mere decrement, and its count ends by a deadline that it never had.

Promise: such a site "merges by the usual rules, with two exceptions" (docs/merging.md), and neither is this. By those rules "a recount
with SET beats the other side's increments, even later ones", and "lives that began apart keep their own deadlines".

Steps: in a split the north writes the south off. Both count on `apart` from nothing, and the north's count expires and is freed.
The south sets `recount` to 50, and later the north takes 3 from that key, which it lacks. The split heals.

Expected, as in the control: `apart` is 64, and `recount` is 50.
Seen: `apart` is missing, and `recount` is -3.
Cause, from the code: a count from nothing ranks at the floor's time (`Floor.baseFor`), which moves on in the north alone. So it outranks
the south's SET, and its freed expiry is above the south's base, where `Floor.endsCell` spares only an equal one. The randomised test
skips all checks but that for a lost value once a story has "n add". bin/atoll-0.6.0 has both bugs too.

Usage: FILE ATOLL_BINARY [--control]. In the control the south is not written off.
"""

from lib.byhand import World, judge, split
from lib.case import sleep
from lib.islands import App, Islands

BEFORE = ["SET apart 1", "DEL apart"]
TURNS = [("n", ["INCRBY apart 32"]), ("s", ["INCRBY apart 64", "SET recount 50"]), ("n", ["PEXPIRE apart 100"])]
WANTED = {"apart": "64", "recount": "50"}


def send(app: App, commands: list[str]) -> None:
    for command in commands:
        app(*command.split())
    sleep(1)


def churn(app: App) -> None:
    app.conn.pipeline([("SET", i, 1) for i in range(3000)])
    app.conn.pipeline([("DEL", i) for i in range(3000)])
    sleep(25)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    send(mesh.app("n"), BEFORE)
    churn(mesh.app("n"))
    mesh.arrange("n", "s")
    if not control:
        mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    churn(mesh.app("n"))
    for site, commands in TURNS:
        send(mesh.app(site), commands)
    churn(mesh.app("n"))
    mesh.app("n")("DECRBY", "recount", 3)
    split()
    sleep(12)
    got = {key: mesh.app("n")("GET", key) for key in WANTED}
    return got != WANTED, f"after the merge: {got}"


judge(test)
