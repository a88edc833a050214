"""An arm64 node and an amd64 node of one mesh give different answers to the same read of the same data.

Promise: every node reads identical values, and the replies are Redis's. packaging/build ships both kinds.
Trigger: plain use of ZINTER with WEIGHTS, and of GEOSEARCH with a radius of 0, which finds who is at one spot.
Cause: on arm64 Go fuses a product with the next sum, unless float64() is put round it. See Point.Distance in
internal/data/collection/geo.go, and other*p.weight in sift, in combine.go.
It needs an amd64 machine, Go, and qemu-aarch64 or qemu-aarch64-static (Debian's qemu-user) on the PATH.
ARM_BINARY may name a built arm64 program. The control runs the amd64 program on both nodes.
"""

import os
import random
import shutil
import subprocess
from pathlib import Path

import lib.case
from lib.byhand import Node, World, judge, settle
from lib.case import SetupError, sleep
from lib.resp import Conn

PLACES = 200


def arm_program(folder: str) -> str:
    if not (qemu := shutil.which("qemu-aarch64") or shutil.which("qemu-aarch64-static")):
        raise SetupError("no qemu-aarch64")
    if not (binary := os.environ.get("ARM_BINARY")):
        binary, env = folder + "/atoll-arm64", os.environ | dict(GOARCH="arm64", CGO_ENABLED="0")
        subprocess.run(["go", "build", "-o", binary, "./cmd/atoll"], cwd=Path(lib.case.__file__).parents[3], env=env, check=True)
    script = Path(folder, "emulated")
    script.write_text(f'#!/bin/sh\nexec "{qemu}" "{binary}" "$@"\n')
    script.chmod(0o755)
    return str(script)


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", start=False)
    if not control:
        nodes[2].binary = arm_program(world.dir)
    for node in nodes:
        node.start()
    settle(nodes)
    draw, teams = random.Random(1), [f"team{i}" for i in range(PLACES)]
    for team in teams:
        nodes[0].ask("GEOADD", "teams", round(draw.uniform(10, 11), 5), round(draw.uniform(25, 26), 5), team)
        nodes[0].ask("ZADD", "need", round(draw.uniform(0, 100), 1), team)
        nodes[0].ask("ZADD", "reach", round(draw.uniform(0, 100), 1), team)
    sleep(3)

    def answers(node: Node) -> tuple[list[list[str]], dict[str, str]]:
        app = Conn(node.resp)
        ranked = app("ZINTER", 2, "need", "reach", "WEIGHTS", 0.3, 0.7, "WITHSCORES")
        return [app("GEOSEARCH", "teams", "FROMMEMBER", team, "BYRADIUS", 0, "m") for team in teams], dict(zip(ranked[::2], ranked[1::2]))

    (found, scores), (other_found, other_scores) = answers(nodes[0]), answers(nodes[2])
    searches, sums = sum(a != b for a, b in zip(found, other_found)), sum(scores[team] != other_scores[team] for team in teams)
    return searches + sums > 0, f"two nodes differ in {searches} of {PLACES} searches, and in {sums} of {PLACES} weighted scores"


judge(test)
