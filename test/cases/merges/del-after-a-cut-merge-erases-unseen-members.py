"""After a split has cut a merge short, a DEL or SET of a set erases the other side's members, with no conflict (A68, A69, B15).

Trigger: site b adds a member in a split. In the merge, site a names another member, and so gets the key's head. A second split
cuts that merge. Site a reads the set, without b's member, and then deletes it or sets a string.
Site a has never shown that member, so the DEL must leave it, and the SET must list it. After the heal it is nowhere.
The same follows if site a first empties the set, is told that the key is gone, and makes it anew.
Cause: a DEL or SET ends the rows of all records that the head names (clear, in internal/data/record/head.go), also of those
that are out of reach. Only one that meets a vacated head spares them.
In the control site a names no member in the merge.
"""

import os

from lib.case import run, sleep, until
from lib.up import SteadySites, radio, site

ENDS = {"jobs": ("DEL", "jobs"), "crew": ("SET", "crew", "text")}


def part(mesh: SteadySites) -> None:
    mesh.split("b")
    mesh.settle(["b-0", "b-1"])
    mesh.settle(["a-0", "a-1"])


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        app, there = mesh.at("a-1"), mesh.at("b-1")
        app.pipeline([("SADD", key, "old") for key in ENDS])
        sleep(1)
        part(mesh)
        for _ in range(60):
            there("SET", os.urandom(8), os.urandom(30000))
        saved = there.pipeline([("SADD", key, "far") for key in ENDS])
        mesh.fault("link", name="ab", mbit=1)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1").get("host") == "a-0")
        sleep(2)
        if not control:
            app.pipeline([("SADD", key, "old") for key in ENDS])
        part(mesh)
        told = [(app("SMEMBERS", key), app(*end)) for key, end in ENDS.items()]
        mesh.fault("link", name="ab", mbit=40)
        mesh.fault("heal")
        mesh.settle(list(mesh.nodes))
        mesh.value("crew")
        sleep(4)
        left = [there("SMEMBERS", "jobs"), there("ATOLL.CONFLICTS", "jobs")], there("ATOLL.CONFLICTS", "crew")
        lost = saved == [1, 1] and (left[0] == [[], []] or left[1] == [])
        return lost, f"site a was told {told}; expected 'far' in the deleted set and among the string's conflicts, and got {left}"


run(test)
