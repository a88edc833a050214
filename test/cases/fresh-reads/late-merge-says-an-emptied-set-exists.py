"""In a merge of over 25 s, EXISTS and TYPE find a set whose last member was removed half a minute before (A13, A14).

Trigger: in a split, each side removes one of a set's two members. The merge is slow, and an app asks 28 s after the heal.
Cause: pullable (internal/role/cache/pulls.go) takes these commands for reads of a key's state alone. The pull brings the
other side's head, but whether a collection exists also depends on its rows, which are still on their way.
The control has a link of 40 Mbit/s.
"""

import os

from lib.case import run, sleep
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        app, there = mesh.at("a-1"), mesh.at("b-1")
        app("SADD", "jobs", "x", "y")
        sleep(1)
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        mesh.settle(["a-0", "a-1"])
        for _ in range(130):
            there("SET", os.urandom(8), os.urandom(30000))
        removed = app("SREM", "jobs", "x"), there("SREM", "jobs", "y")
        mesh.fault("link", name="ab", mbit=40 if control else 0.6)
        mesh.fault("heal")
        sleep(28)
        got = app("EXISTS", "jobs"), app("TYPE", "jobs")
        return removed == (1, 1) and (got[0] == 1 or got[1] == "set"), f"expected 0 and 'none', or refusals; got {got}"


run(test)
