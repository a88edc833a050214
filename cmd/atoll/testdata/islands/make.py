#!/usr/bin/env python3
"""Has an earlier release write its fixture. README.md says what that holds.

Usage, as root: PYTHONPATH=test/cases unshare -n sh -c 'ip link set lo up && cmd/atoll/testdata/islands/make.py 0.5.0'
"""

import json
import shutil
import signal
import sys
from pathlib import Path
from typing import Any

from lib.byhand import Node, World, settle, split
from lib.case import need, sleep
from lib.islands import App
from lib.releases import release
from lib.resp import as_map

HERE, VERSION = Path(__file__).resolve().parent, sys.argv[1]
OUT = HERE / VERSION
READS = {"string": ["GET K"], "hash": ["HGETALL K"], "set": ["SMEMBERS K"], "zset": ["ZRANGE K 0 -1 WITHSCORES"], "stream": ["XRANGE K - +", "XLEN K"], "none": []}


def histories() -> list[list[str]]:
    early, late = (HERE / "histories.txt").read_text().split("since 0.4.0")
    lines = (early + late * (VERSION >= "0.4.0")).splitlines()
    return [[column.strip() for column in line.split("|")] for line in lines if "|" in line and line[0] != "#"]


def filled(app: App, key: str, word: str) -> str:
    if word == "V":
        return app.conflicts(key)[0]["version"]
    if word == "E":
        return app("XRANGE", key, "-", "+")[0][0]
    return key if word == "K" else word


def play(app: App, prefix: str, column: int) -> None:
    for history in histories():
        key = prefix + history[0]
        for command in filter(None, history[column].split("; ")):
            app(*(filled(app, key, word) for word in command.split()))
            sleep(0.02 * command.endswith(("PX 1", "PEXPIRE K 1")))


def replies(app: App, prefixes: list[str]) -> list[Any]:
    sleep(4)  # for the host's chores
    asked = []
    for key in (prefix + history[0] for prefix in prefixes for history in histories()):
        commands = ["EXISTS K", "ATOLL.CONFLICTS K", "GET K"]
        if VERSION >= "0.4.0":
            commands[2:] = ["TYPE K", "EXPIRETIME K", *READS[app("TYPE", key)], *["XPENDING K g"] * key.endswith(("-group", "-empty"))]
        for command in commands:
            words = [key if word == "K" else word for word in command.split()]
            asked.append([words, app(*words)])
    return [*asked, [["DBSIZE"], app("DBSIZE")]]


def await_checkpoint(app: App, nodes: list[Node]) -> None:
    def padded() -> bool:
        app("SET", "pad", "x" * 30000)
        return all(any(Path(node.dir).glob("log-*2")) for node in nodes)

    need(300, "no checkpoint", padded, every=0)
    app("DEL", "pad")
    sleep(3)


def make(world: World) -> None:
    nodes = world.mesh(["n0", "n1", "s0", "s1"], each={f"{s}{i}": ["--site", s] for s in "ns" for i in "01"})
    sides = {"north": nodes[:2], "south": nodes[2:]}
    north, south = App(nodes[0]), App(nodes[2])
    north("ATOLL.SESSION")
    prefixes, said = [], {}
    for prefix in "checkpoint:", "log:", "apart:":
        prefixes.append(prefix)
        play(north, prefix, 1)
        settle(nodes)
        sleep(2.5)
        split(*sides.values())
        for side in sides.values():
            settle(side)
        play(south, prefix, 2)
        play(north, prefix, 3)
        if prefix == "apart:":
            said = {"token": north("ATOLL.SESSION"), "north": replies(north, prefixes), "south": replies(south, prefixes)}
            said["versions"] = {words[1]: as_map(north("ATOLL.GET", words[1]))["version"] for words, _ in said["north"] if words[0] == "EXISTS"}
            if VERSION >= "0.4.0":
                nodes[2].cli("carry", "out", str(OUT / "south.carried")).check_returncode()
            for name, side in sides.items():
                side[0].process.send_signal(signal.SIGSTOP)
                shutil.copytree(side[0].dir, OUT / name, ignore=shutil.ignore_patterns("settings.json*", "lock"))
                side[0].process.send_signal(signal.SIGCONT)
                shutil.make_archive(str(OUT / name), "zip", OUT / name)
                shutil.rmtree(OUT / name)
        split()
        settle(nodes)
        sleep(4)
        if prefix != "apart:":
            play(north, prefix, 4)
        if prefix == "checkpoint:":
            await_checkpoint(north, nodes[::2])
    shutil.copy(Path(nodes[0].dir, "secret"), OUT)
    said["merged"] = replies(north, prefixes)
    nodes[0].cli("backup", str(OUT / "merged.backup")).check_returncode()
    (OUT / "replies.json").write_text(json.dumps(said, separators=(",", ":")).replace('],[["', '],\n[["') + "\n")


OUT.mkdir()
with World(release(VERSION)) as one:
    make(one)
