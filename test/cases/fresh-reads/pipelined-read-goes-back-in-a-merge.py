#!/usr/bin/env python3
"""Plain reads of one connection go back: a stream's length in any slow merge, and a field if a split follows (B10, A15).

Trigger: the host's side changes a field and adds an entry in a split. In the merge, an app of the other side sends a pipeline that
reads its own writes. It shows the entry, and the next XLEN lacks it. A second split cuts the merge, and HGET gives the old field.
Cause: server/riders.go. After 250 ms such reads run at the host, as a transaction's do. So plain reads now have the fault of
fresh-reads/script-goes-back-after-a-cut-merge: shown_rows.go leaves streams out, and does not bind the next host.
It showed in every run. Release 0.4.0 does not have it.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends the same commands one at a time)
"""

import os
from typing import Any

from lib.case import run, sleep, until
from lib.resp import Refusal
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab", rtt=150)]) as mesh:
        there, app = mesh.at("a-1"), mesh.at("b-1")

        def last_read(write: tuple[Any, ...], read: tuple[Any, ...], rounds: int) -> Any:
            commands = [write, read] * rounds + [write]
            return (app.pipeline(commands) if not control else [app(*command) for command in commands])[-2]

        there.pipeline([("HSET", "ward", "beds", "old"), ("XADD", "log", "*", "n", 1)])
        sleep(1)
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        mesh.settle(["a-0", "a-1"])
        for _ in range(90):
            there("SET", os.urandom(8), os.urandom(30000))
        there.pipeline([("HSET", "ward", "beds", "new"), ("XADD", "log", "*", "n", 2)])
        mesh.fault("link", name="ab", mbit=1)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1").get("host") == "a-0")
        sleep(2)
        lengths = last_read(("PERSIST", "log"), ("XLEN", "log"), 4), app("XLEN", "log")
        visit, beds = ("HSET", "ward", "visited", 1), ("HGET", "ward", "beds")
        first = last_read(visit, beds, 4)
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        fields = ["STALE" if isinstance(reply, Refusal) else reply for reply in (first, last_read(visit, beds, 300))]
        return lengths == (2, 1) or fields == ["new", "old"], f"XLEN gave {lengths}; before and after the split, HGET gave {fields}"


run(test)
