#!/usr/bin/env python3
"""Many small islands that meet at once go on serving, and agree within 30 s.

30 sites of two nodes lie in a ring of 20 ms and 20 Mbit/s. All links fail, each site sets 3,000 keys of its own and 3,000 that all
share, and all links return. Five apps write and read five times a second. SITES, KEYS and SHARED in the environment change the sizes.
With --control the same keys are set while the ring is cut in two halves.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import threading

from lib.case import SetupError, need, now, run, sleep
from lib.resp import Refusal
from lib.up import SteadySites, site

SITES, KEYS, SHARED = (int(os.environ.get(name, usual)) for name, usual in dict(SITES=30, KEYS=3000, SHARED=3000).items())
PATIENCE = 90


class App(threading.Thread):
    """Notes the longest time in which one command did not succeed."""

    def __init__(self, mesh: SteadySites, node: str, *words: str | int) -> None:
        super().__init__(daemon=True)
        self.conn, self.words, self.last, self.longest = mesh.conn(node, 60), words, now(), 0
        self.start()

    def run(self) -> None:
        try:
            while True:
                if not isinstance(self.conn(*self.words), Refusal):
                    self.longest, self.last = self.gap(), now()
                sleep(0.2)
        except OSError:
            pass

    def gap(self) -> float:
        return round(max(self.longest, now() - self.last), 1)


def fill(mesh: SteadySites, name: str) -> None:
    conn = mesh.at(name + "-0")
    keys = [f"{name}:{i}" for i in range(KEYS)] + [f"all:{i}" for i in range(SHARED)]
    for first in range(0, len(keys), 500):
        words = ["MSET", *(w for key in keys[first : first + 500] for w in (key, os.urandom(10).hex()))]
        need(30, "a write was not saved", lambda: conn(*words) == "OK")


def test(binary: str, control: bool) -> tuple[bool, str]:
    names = [f"s{i:02}" for i in range(SITES)]
    links = [dict(name=a + b, between=[a, b], kind="radio", rtt="20ms", mbit=20, loss=0.02) for a, b in zip(names, names[1:] + names[:1])]
    with SteadySites(binary, [site(name, 64 - i, 8) for i, name in enumerate(names)], links) as mesh:
        mesh.fault("split", sides=[names[: SITES // 2], ["rest"]] if control else [[name] for name in names])
        sleep(8)
        fillers = [threading.Thread(target=fill, args=(mesh, name)) for name in names]
        for step in (threading.Thread.start, threading.Thread.join):
            for filler in fillers:
                step(filler)
        sleep(3)
        if any(mesh.ask(name + "-1", "EXISTS", f"{name}:{KEYS - 1}") != 1 for name in names):
            raise SetupError("a site lacks its own keys")
        nodes = [name + "-1" for name in names[:: SITES // 5]][:5]
        writers, readers = [App(mesh, n, "SET", n, 1) for n in nodes], [App(mesh, n, "GET", n) for n in nodes]
        mesh.fault("heal")
        healed, merged = now(), None
        while not merged and now() < healed + PATIENCE:
            sleep(2)
            if all(int(mesh.info(node)["atoll_keys"]) >= SITES * KEYS + SHARED for node in mesh.nodes):
                merged = round(now() - healed)
        writes, reads = [app.gap() for app in writers], [app.gap() for app in readers]
    line = f"{SITES} sites: the merge took {merged or f'over {PATIENCE}'} s. Seconds with no saved write: {writes}. With no read: {reads}"
    return not merged or merged > 30 or max(writes) > 5, line


run(test)
