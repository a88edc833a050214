#!/usr/bin/env python3
"""The last file of a site that has been destroyed and written off is merged, and its collections are deleted with no conflict.

Usage: FILE ATOLL_BINARY [--control]

Promises: B5, O44, O48, A44 (a file is an ordinary merge, and a written-off node loses no write).
Trigger: "atoll forget --lost" comes before the file. In the control the nodes are only forgotten.
Cause: while the file was being joined, the store had heads of records that it did not hold. With no node away those passed for gone,
so the host tidied the heads away before their rows came.
"""

import os
import signal
from typing import Any

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, sleep
from lib.resp import Conn, Refusal

TEAMS = [f"team:{i}" for i in range(1000)]


def run_all(node: Node, commands: list[tuple[str, ...]]) -> list[Any]:
    node.ask("DEL", "ready")
    conn = Conn(node.resp)
    replies = [reply for i in range(0, len(commands), 500) for reply in conn.pipeline(commands[i : i + 500])]
    if refusals := [reply for reply in replies if isinstance(reply, Refusal)]:
        raise SetupError(refusals[0])
    return replies


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false")
    run_all(a, [("SADD", team, "ann") for team in TEAMS])
    settle(nodes)
    split([a, b], [c, d])
    settle([a, b])
    settle([c, d])
    # These come between the heads and the new rows in the file.
    run_all(c, [("SET", f"note:{i}", os.urandom(100).hex()) for i in range(100_000)])
    run_all(c, [command for team in TEAMS for command in (("SADD", team, "bob"), ("SREM", team, "ann"))])
    c.cli("carry", "out", "clinic.atoll").check_returncode()
    for node in c, d:
        node.stop(signal.SIGKILL)
    a.cli("forget", "c", "d", *[] if control else ["--lost"]).check_returncode()
    sleep(2)
    a.cli("carry", "in", "clinic.atoll").check_returncode()
    sleep(3)
    members = run_all(b, [("SMEMBERS", team) for team in TEAMS])
    histories = run_all(b, [("ATOLL.CONFLICTS", team) for team in TEAMS])
    lost = sum(found != ["bob"] and not losers for found, losers in zip(members, histories))
    return lost > 0, f"expected each of {len(TEAMS)} sets to have its new member; in {lost} it is neither there nor a conflict"


judge(test)
