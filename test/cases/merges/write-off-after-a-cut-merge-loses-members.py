#!/usr/bin/env python3
"""A site is written off after a split has cut its merge short. When it returns, a member that it had added is gone, with no conflict.

Usage: FILE ATOLL_BINARY [--control]

Promises: A44, A68 (a written-off node that returns loses no write).
Trigger: site b adds a member in a split. In the merge, site a names another, and so gets the key's head. A second split cuts
that merge, and site b is written off. Site a then deletes the set, or removes its own member. In the control site b is only forgotten.
Cause, by reading: the records that the head names now count as lost, so the host takes the set for whole, and ends their rows too.
"""

import os

from lib.case import run, sleep, until
from lib.up import SteadySites, radio, site


def part(mesh: SteadySites) -> None:
    mesh.split("b")
    mesh.settle(["b-0", "b-1"])
    mesh.settle(["a-0", "a-1"])


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        app, there = mesh.at("a-1"), mesh.at("b-1")
        app.pipeline([("SADD", key, "old") for key in ("crew", "jobs")])
        sleep(1)
        part(mesh)
        for _ in range(60):
            there("SET", os.urandom(8), os.urandom(30000))
        saved = there.pipeline([("SADD", key, "far") for key in ("crew", "jobs")])
        mesh.fault("link", name="ab", mbit=1)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1").get("host") == "a-0")
        sleep(2)
        app("SADD", "crew", "old")
        app("SADD", "jobs", "old")
        part(mesh)
        sleep(2)
        told = [app("ATOLL.FORGET", node, *[] if control else ["LOST"]) for node in ("b-0", "b-1")]
        sleep(6)
        app("SREM", "crew", "old")
        app("DEL", "jobs")
        mesh.fault("link", name="ab", mbit=40)
        mesh.fault("heal")
        mesh.settle(list(mesh.nodes))
        sleep(5)
        left = [(there("SMEMBERS", key), there("ATOLL.CONFLICTS", key)) for key in ("crew", "jobs")]
        return saved == told == [1, 1] and ([], []) in left, f"expected 'far' in each set or among its conflicts; got {left}"


run(test)
