"""After an upgrade, two bad sectors in each copy of the history still stop the mesh, though its checkpoint has format 7.

Promise: docs/internals/storage.md (since format 7, a second parity mends any two bad runs).
Cause: only HistoryFile.takeParities works out the second parity of an old file, at a start, and only at feature level 2.
The level rises after the upgrade's last start, so checkpoints lack it until the node is started once more.
--control restarts the nodes once more before the checkpoint.
"""

import os
from pathlib import Path

from lib.byhand import Node, World, judge, settle, split
from lib.releases import release, upgrade
from lib.case import need, sleep, within
from lib.resp import Conn

KEYS = [f"report:{i}" for i in range(150)]


def newest(node: Node, kind: str) -> Path:
    return max(Path(node.dir).glob(kind + "-" + "[0-9]" * 10), default=Path())


def checkpoint(nodes: list[Node]) -> None:
    before, conn = {newest(n, "checkpoint") for n in nodes}, Conn(nodes[0].resp)

    def written() -> bool:
        conn.pipeline([("SET", f"filler:{i}", os.urandom(60000)) for i in range(8)])
        return before.isdisjoint(newest(n, "checkpoint") for n in nodes)

    need(90, "no checkpoint", written, every=0.01)
    sleep(1)


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcd", "--role", "keeper", binary=release("0.4.0"))
    split(nodes[:2], nodes[2:])
    sleep(5)
    for node in nodes[::2]:
        node.ask("SET", "ready", 1)
        Conn(node.resp).pipeline([("SET", key, os.urandom(2000)) for key in KEYS])
    split()
    settle(nodes)
    Conn(nodes[0].resp).pipeline([("SET", key, 1) for key in KEYS])
    checkpoint(nodes)
    for _ in range(1 + control):
        upgrade(world, nodes)
        checkpoint(nodes)
    for node in nodes:
        node.stop(9)
        with newest(node, "history").open("r+b") as file:
            for piece in (1, 3):
                os.pwrite(file.fileno(), bytes(4096), piece << 16)
    for node in nodes:
        node.start()
    served = within(12, lambda: nodes[0].once("GET", KEYS[0]) == "1")
    return not served, f"expected the history to be mended; a read gives {nodes[0].once('GET', KEYS[0])!r}"


judge(test)
