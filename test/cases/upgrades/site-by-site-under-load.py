#!/usr/bin/env python3
"""An upgrade from the last release loses no saved write, and the mesh never stops as a whole.

Usage: FILE ATOLL_BINARY [--control]

Three sites write without a pause. The camp is cut off from the start, and returns late, still on the old release.
The base, which has the host and its standby, is killed in the middle of its writes. The others stop in order.
No island may mix the releases, no message may cross between them, and the status must name the nodes that are left.
The control stops the base in order too.
"""

import itertools
import signal
import threading
from collections import Counter
from contextlib import suppress

from lib.byhand import Node, World, judge, settle, split
from lib.case import now, sleep, within
from lib.islands import Islands, info
from lib.releases import install, release
from lib.resp import Conn, Refusal, as_map

COUNTS = {"total": ("INCR", "total"), "timed": ("INCR", "timed"), "field": ("HINCRBY", "ward", "total", 1), "score": ("ZINCRBY", "board", 1, "total")}


class Writer(threading.Thread):
    """An app on one node. It sends nothing twice, and notes what was saved and what may have been."""

    def __init__(self, node: Node) -> None:
        super().__init__(daemon=True)
        self.node, self.ending = node, False
        self.saved: list[tuple[str, str]] = []
        self.unsure: Counter[str] = Counter()
        self.times: list[float] = []
        self.start()

    def run(self) -> None:
        names = (f"{self.node.name}:{i}" for i in itertools.count())
        while not self.ending:
            with suppress(OSError):
                conn = Conn(self.node.resp, 15)
                while not self.ending:
                    self.write(conn, next(names))
            sleep(0.05)

    def write(self, conn: Conn, name: str) -> None:
        puts = {"key": ("SET", name, name), "hash": ("HSET", "ward", name, name), "set": ("SADD", "crew", name), "stream": ("XADD", "log", "*", "n", name)}
        for kind, command in (COUNTS | puts).items():
            self.unsure[kind] += 1
            reply = conn(*command)
            if not isinstance(reply, Refusal):
                self.saved.append((kind, name))
                self.times.append(now())
            if not str(reply).startswith("UNCERTAIN"):
                self.unsure[kind] -= 1
        sleep(0.01)


def lacks(node: Node, writers: list[Writer]) -> list[str]:
    saved = [write for writer in writers for write in writer.saved]
    keys = [name for kind, name in saved if kind == "key"]
    entries = [fields[1] for _, fields in node.ask("XRANGE", "log", "-", "+")]
    has = {
        "key": {value for i in range(0, len(keys), 500) for value in node.ask("MGET", *keys[i : i + 500])},
        "hash": set(as_map(node.ask("HGETALL", "ward")).values()),
        "set": set(node.ask("SMEMBERS", "crew")),
        "stream": set(entries),
    }
    faults = [f"{node.name} lacks the {kind}'s {name}" for kind, name in saved if kind in has and name not in has[kind]][:3]
    if len(entries) != len(has["stream"]):
        faults.append(f"{node.name} has an entry twice")
    totals = node.ask("GET", "total"), node.ask("GET", "timed"), node.ask("HGET", "ward", "total"), node.ask("ZSCORE", "board", "total")
    for kind, total in zip(COUNTS, totals):
        least = sum(kind == other for other, _ in saved)
        if not least <= int(total or 0) <= least + sum(writer.unsure[kind] for writer in writers):
            faults.append(f"{node.name} has {total} for {least} saved increments of {kind}")
    if not 0 < node.ask("TTL", "timed") < 3600:
        faults.append(f"{node.name} has lost a deadline")
    return faults + [f"{node.name} lists conflicts of {key}" for key in ("total", "timed", "ward", "board", "crew", "log") if node.ask("ATOLL.CONFLICTS", key)]


def test(world: World, control: bool) -> tuple[bool, str]:
    new, world.binary = world.binary, release()
    mesh = Islands(world, "bmc", caches=1)
    base, mill, camp = map(mesh.of, "bmc")
    base[0].ask("SET", "timed", 0, "EX", 3600)
    writers, faults = [Writer(node) for node in mesh.nodes], []
    sleep(2)
    split(base + mill, camp)
    sleep(4)

    def expect(upgraded: list[Node], *others: list[Node]) -> None:
        for island in upgraded, *others:
            settle(island)
        left = sorted(node.name for node in mesh.nodes if node not in upgraded)
        if not within(10, lambda: all(node.status()["level"]["older"] == left for node in upgraded)):
            faults.append(f"{left} are left, but the status says {upgraded[0].status()['level']}")
        if left and ", ".join(left) not in upgraded[0].cli("status").stdout:
            faults.append(f"atoll status does not name {left}")
        sleep(2)

    install(new, base, signal.SIGTERM if control else signal.SIGKILL)
    expect(base, mill, camp)
    listener = Conn(base[2].resp, 30)
    listener("SUBSCRIBE", "news")
    mill[2].ask("PUBLISH", "news", "apart")
    install(new, mill)
    expect(base + mill, camp)
    mill[2].ask("PUBLISH", "news", "together")
    if (heard := listener.reply()[2]) != "together":
        faults.append(f"the upgraded site heard {heard!r}")
    split()
    sleep(4)
    expect(base + mill, camp)
    install(new, camp)
    expect(mesh.nodes)

    for writer in writers:
        writer.ending = True
    for writer in writers:
        writer.join()
    if not within(30, lambda: mesh.at_rest("bmc")):
        faults.append(f"the keepers differ: {[info(node).get('fingerprint') for node in mesh.nodes]}")
    sleep(2.2)
    faults += [fault for node in mesh.nodes for fault in lacks(node, writers)]

    def longest_pause(nodes: list[Node]) -> float:
        return max(b - a for a, b in itertools.pairwise(sorted(t for writer in writers if writer.node in nodes for t in writer.times)))

    if (pause := longest_pause(mesh.nodes)) > 5:
        faults.append(f"no site saved a write for {pause:.1f} s")
    pauses = ", ".join(f"{longest_pause(site):.1f}" for site in (base, mill, camp))
    count = sum(len(writer.saved) for writer in writers)
    return bool(faults), f"{count} saved writes; the mesh paused for {pause:.1f} s at most, and its sites for {pauses} s; faults: {faults[:8]}"


judge(test)
