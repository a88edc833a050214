#!/usr/bin/env python3
"""A backup that begins just as its mesh starts has every listed loser, or warns.

Usage: FILE ATOLL [--control]. Sites a and b list v1 as a loser, and site c has replaced it. All stop politely, the link returns,
and all start. The backup begins once its node sees every member. In the control it begins 3 s later.
"""

import json
import os
import re
import time

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError
from lib.resp import Conn, Refusal

KEYS = [f"k{i}" for i in range(4000)]


def many(node: Node, commands: list[tuple[str, ...]]) -> list[object]:
    conn, replies = Conn(node.resp, 15), []
    for i in range(0, len(commands), 200):
        part = commands[i : i + 200]
        conn.send(*part)
        first = [conn.reply() for _ in part]
        replies += [node.ask(*command) if isinstance(reply, Refusal) else reply for command, reply in zip(part, first, strict=True)]
    conn.close()
    return replies


def put(node: Node, tag: str) -> None:
    many(node, [("SET", key, tag + os.urandom(100).hex()) for key in KEYS])


def losers(node: Node) -> int:
    return sum(len(entries) for entries in many(node, [("ATOLL.CONFLICTS", key) for key in KEYS]) if isinstance(entries, list))


def part(*sides: list[Node]) -> None:
    split(*sides)
    for side in sides:
        settle(side)


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcdef", "--role", "keeper", each={name: ["--site", "abc"[i // 2]] for i, name in enumerate("abcdef")})
    a, b, c = nodes[:2], nodes[2:4], nodes[4:]
    part(a + c, b)
    put(a[0], "v1")
    put(b[0], "v2")
    settle(a + c)
    part(a + b, c)
    put(c[0], "v3")
    time.sleep(4)
    if losers(a[0]) != len(KEYS):
        raise SetupError("v1 is not listed")
    for node in nodes:
        node.stop()
    split()
    for node in nodes:
        node.start()
    end = time.time() + 20
    while isinstance(status := c[0].once("ATOLL.MESH"), Refusal) or json.loads(status)["members"] < len(nodes):
        if time.time() > end:
            raise SetupError("the nodes did not meet")
        time.sleep(0.01)
    time.sleep(3 if control else 0)
    done = c[0].cli("backup", "file")
    if done.returncode or not (counted := re.search(r"and ([\d,]+) conflict", done.stderr)):
        raise SetupError(done.stderr)
    settle(nodes)
    time.sleep(2)
    saved, listed = int(counted[1].replace(",", "")), losers(c[0])
    return saved < listed and "warning" not in done.stderr, f"the backup said {done.stderr.strip()!r}; with no write since, its node lists {listed}"


if __name__ == "__main__":
    judge(main)
