#!/usr/bin/env python3
"""A restore that writes no key, and only lists an old conflict, must not delete the value that another island has for that key.

The backup has a deleted key with one conflict. It is restored into a new mesh during a split, whose other side has set that key.
Usage: FILE ATOLL [--control]. In the control the restore comes after the heal.
"""

import time

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError


def regroup(*sides: list[Node]) -> None:
    split(*sides)
    for side in sides:
        settle(side)
    time.sleep(2)


def run(node: Node, *args: str) -> str:
    if (done := node.cli(*args)).returncode:
        raise SetupError(done.stderr)
    return done.stdout.strip()


def main(world: World, control: bool) -> tuple[bool, str]:
    old = world.mesh("abcd", "--role", "keeper")
    regroup(old[:2], old[2:])
    old[0].ask("SET", "beds", 1)
    old[2].ask("SET", "beds", 2)
    regroup(old)
    old[0].ask("DEL", "beds")
    run(old[0], "backup", "backup.atoll")
    for node in old:
        node.stop()

    new = world.mesh("efgh", "--role", "keeper")
    regroup(new[:2], new[2:])
    new[2].ask("SET", "beds", 40)
    time.sleep(1)
    if control:
        regroup(new)
    said = run(new[0], "restore", "backup.atoll")
    regroup(new)
    got = new[2].ask("GET", "beds")
    return got != "40", f"an app saved 40 and nobody deleted it; the restore said {said!r}; GET gives {got}"


if __name__ == "__main__":
    judge(main)
