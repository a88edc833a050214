#!/usr/bin/env python3
"""A site's catch-up starts from the beginning after an outage of over a minute.

A site lacks 6 MB, which takes its link of 2 Mbit/s about 30 s. The link works for 22 s, is down for 65 s, and works for 22 s again.
With --control the outage lasts 30 s.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os

from lib.case import eventually, run, sleep, within
from lib.resp import Refusal
from lib.up import SteadySites, radio, site

KEYS, UP = 60_000, 22


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 48), site("b", 32, 16)], [radio("ab", mbit=2)]) as mesh:
        mesh.fault("link", name="ab", up=False)
        mesh.settle(["a-0", "a-1"])
        app, down = mesh.at("a-0"), 30 if control else 65
        for first in range(0, KEYS, 1000):
            writes = [("SET", f"item:{k}", os.urandom(100)) for k in range(first, first + 1000)]
            eventually("the writes", lambda: not any(isinstance(r, Refusal) for r in app.pipeline(writes)))

        def held() -> int:
            return int(mesh.info("b-0")["atoll_keys"])

        mesh.fault("link", name="ab", up=True)
        sleep(UP)
        mesh.fault("link", name="ab", up=False)
        sleep(down)
        mesh.fault("link", name="ab", up=True)
        done = within(UP, lambda: held() == KEYS, every=0.5)
        return not done, f"after two spells of {UP} s, with {down} s between them, the far site has {held()} of {KEYS} keys"


run(test)
