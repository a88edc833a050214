#!/usr/bin/env python3
"""Keepers that are killed again and again while they first read their old folders lose nothing, and count nothing twice.

Usage: FILE ATOLL_BINARY [--control]

The old folders have a checkpoint, a history and a log. The kills fall ever later in a start, until one ends.
They are repeated over files of both formats, and over a new checkpoint. In the control nothing is upgraded.
"""

import os
import signal
import time

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, sleep
from lib.islands import info
from lib.releases import release
from lib.resp import Conn, Refusal

KEYS = 1500
FAR = 4_200_000_000


def run(node: Node, commands: list[list]) -> list:
    node.ask("SET", "ready", 1)
    app = Conn(node.resp, 30)
    replies = [reply for at in range(0, len(commands), 500) for reply in app.pipeline(commands[at : at + 500])]
    if refusals := [reply for reply in replies if isinstance(reply, Refusal)]:
        raise SetupError(f"{node.name} says {refusals[0]}")
    return replies


def write(node: Node, mark: str) -> None:
    def one_of_each(i: int) -> list[list]:
        writes = [["SET", f"text:{i}", mark], ["INCR", f"count:{i}"], ["HINCRBY", f"hash:{i}", "n", 1], ["HSET", f"hash:{i}", "f", mark]]
        writes += [["SADD", f"set:{i}", mark], ["ZINCRBY", f"scores:{i}", 1, "m"], ["XADD", f"stream:{i}", "*", "f", mark]]
        return writes + [["EXPIREAT", write[1], FAR] for write in writes if i % 3 == 0]

    run(node, [command for i in range(KEYS) for command in one_of_each(i)])


def checkpoints(nodes: list[Node]) -> list[set[str]]:
    return [{name for name in os.listdir(node.dir) if name.startswith("checkpoint") and name[-1].isdigit()} for node in nodes]


def force_checkpoint(nodes: list[Node]) -> None:
    before = checkpoints(nodes)
    for _ in range(100):
        if all(now - was for now, was in zip(checkpoints(nodes), before, strict=True)):
            return
        run(nodes[0], [["SET", "filler", os.urandom(16000).hex()]] * 100)
    raise SetupError("no checkpoint was written")


def contents(node: Node) -> list:
    def reads(i: int) -> list[list]:
        reads = [["GET", f"text:{i}"], ["GET", f"count:{i}"], ["HMGET", f"hash:{i}", "n", "f"], ["SCARD", f"set:{i}"]]
        reads += [["ZSCORE", f"scores:{i}", "m"], ["XRANGE", f"stream:{i}", "-", "+"]]
        return reads + [["EXPIRETIME", read[1]] for read in reads]

    conflicts = run(node, [["ATOLL.CONFLICTS", f"{kind}:{i}"] for i in range(KEYS) for kind in ("text", "hash")])
    return run(node, [command for i in range(KEYS) for command in reads(i)]) + [len(listed) for listed in conflicts]


def kill_until_started(nodes: list[Node]) -> int:
    """Returns how many starts were cut short."""
    for kills in range(22):
        for node in nodes:
            node.stop(signal.SIGKILL)
        for node in nodes:
            node.start()
        time.sleep(0.01 * 1.5**kills)
        if not isinstance(nodes[0].once("PING"), Refusal) and not isinstance(nodes[0].once("GET", "ready"), Refusal):
            settle(nodes)
            return kills
    raise SetupError("no start has ended")


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", "--beacons=false", "--role", "keeper", binary=release())
    write(nodes[0], "first")
    split(nodes[:2], nodes[2:])
    settle(nodes[:2]), settle(nodes[2:])
    write(nodes[0], "north"), write(nodes[2], "south")
    split()
    settle(nodes)
    write(nodes[0], "merged")
    force_checkpoint(nodes)
    write(nodes[0], "last")
    for node in nodes:
        node.binary = release() if control else world.binary

    kills, wrong = [], []
    for stage in ("old files", "both formats", "a new checkpoint"):
        before = contents(nodes[0])
        kills.append(kill_until_started(nodes))
        wrong += [f"{node.name} differs over {stage}" for node in nodes if contents(node) != before]
        write(nodes[0], stage)
        if stage == "both formats":
            force_checkpoint(nodes)
    if min(kills) < 3:
        raise SetupError(f"the starts were too quick: {kills} kills")
    sleep(2)
    prints, count = {info(node)["fingerprint"] for node in nodes}, nodes[0].ask("HGET", "hash:1", "n")
    return bool(wrong) or len(prints) != 1 or count != "8", f"after {kills} kills: {wrong}, {len(prints)} fingerprints, a count of {count} for 8"


judge(test)
