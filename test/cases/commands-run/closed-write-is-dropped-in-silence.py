#!/usr/bin/env python3
"""What a node leaves out of a closed client's write is in its key's history, or is counted if it has no value.

Trigger: a write waits a round trip behind more reads than a node parses ahead, on a far keeper or cache. Its client closes, and another write of
the key gets ahead, on that node or another. Or a rested connection writes and closes, a second after its machine has set the key.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the client waits for its replies)
"""

import re
from typing import Any

from lib.case import CONTROL, conclude, sleep
from lib.resp import as_map
from lib.up import Sites, radio, site

Command = tuple[Any, ...]
SCRIPT = "redis.call('SET', KEYS[1], 'old')"
READS = 4200
# The closed client's write, the one that gets ahead and its node, the read of the key, and the value that must be somewhere.
PAIRS: list[tuple[Command, Command, str | None, Command, str | None]] = [
    (("SET", "K", "old"), ("SET", "K", "new"), None, ("GET", "K"), "old"),
    (("SET", "K", "old"), ("INCR", "K"), None, ("GET", "K"), "old"),
    (("SET", "K", "old"), ("EVAL", "redis.call('SET', KEYS[1], 'new')", 1, "K"), None, ("GET", "K"), "old"),
    (("MSET", "K", "old", "other", 1), ("DEL", "K"), None, ("GET", "K"), "old"),
    (("HSET", "K", "f", "old"), ("HSET", "K", "f", "new"), None, ("HGET", "K", "f"), "old"),
    (("HSET", "K", "f", "old"), ("DEL", "K"), None, ("HGET", "K", "f"), "old"),
    (("ZADD", "K", 7, "job"), ("ZADD", "K", 8, "job"), None, ("ZSCORE", "K", "job"), "7"),
    (("SET", "K", "old"), ("SET", "K", "new"), "a-1", ("GET", "K"), "old"),
    (("HSET", "K", "f", "old"), ("HSET", "K", "f", "new"), "a-1", ("HGET", "K", "f"), "old"),
    (("EVAL", SCRIPT, 1, "K"), ("SET", "K", "new"), None, ("GET", "K"), None),
    (("DEL", "K"), ("SET", "K", "new"), None, ("GET", "K"), None),
]


def on(key: str, command: Command) -> Command:
    return tuple(key if word == "K" else word for word in command)


def left_out(mesh: Sites, node: str) -> int:
    found = re.search(r"atoll_writes_left_out:(\d+)", mesh.ask(node, "INFO", "stats"))
    return int(found[1]) if found else 0


def is_kept(mesh: Sites, key: str, read: Command, value: str) -> bool:
    app = mesh.client("a-0")
    return app.insist(*read) == value or any(as_map(loser)["value"] == value for loser in app.insist("ATOLL.CONFLICTS", key))


def overtake(mesh: Sites, node: str, key: str, old: Command, new: Command, new_node: str) -> None:
    first, second = mesh.client(node), mesh.client(new_node)
    first.insist("GET", "busy")
    second.insist("GET", "busy")
    first.send(("SET", "busy", 1), *[("MGET", "busy", key)] * READS, old)
    sleep(0.02)
    for _ in range((READS + 2) * CONTROL):
        first.reply()
    first.close()
    second.insist(*new)
    sleep(1)


def rested_write_is_kept(mesh: Sites, node: str) -> bool:
    key, rested = f"{node}-rested", mesh.client(node)
    rested.insist("GET", key)
    sleep(0.1)
    mesh.client(node).insist("SET", key, "earlier")
    sleep(1)
    rested.send(("SET", key, "later"))
    if CONTROL:
        rested.reply()
    rested.close()
    sleep(1)
    return is_kept(mesh, key, ("GET", key), "later")


def test() -> tuple[bool, str]:
    silent = []
    with Sites([site("a", 64, 32), site("b", 8, 8, 8, 1)], [radio("ab", rtt=200)]) as mesh:
        for node in "b-0", "b-3":
            for n, (old, new, new_node, read, value) in enumerate(PAIRS):
                key, before = f"{node}-{n}", left_out(mesh, node)
                overtake(mesh, node, key, on(key, old), on(key, new), new_node or node)
                told = is_kept(mesh, key, on(key, read), value) if value else left_out(mesh, node) > before
                if not told and not CONTROL:
                    silent.append(f"{key}: {old[0]} behind {new[0]}")
            if not rested_write_is_kept(mesh, node):
                silent.append(f"{node}: a rested SET")
    return bool(silent), f"{len(silent)} of {2 * len(PAIRS) + 2} closed writes left no trace {silent}"


conclude(test)
