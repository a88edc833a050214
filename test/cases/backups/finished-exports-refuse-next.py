#!/usr/bin/env python3
"""A keeper serves 50 exports at once, so a few at a time are never refused for that limit.

A script exports 120 prefixes, ten at a time, with --retry-for 1s. The control exports 40.

Usage: FILE ATOLL [--control].
"""

from concurrent.futures import ThreadPoolExecutor

from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab")
    a.ask("SET", "ward0:beds", 12)
    with ThreadPoolExecutor(10) as pool:
        runs = list(pool.map(lambda i: a.cli("export", "--prefix", f"ward{i}:", "--retry-for", "1s"), range(40 if control else 120)))
    failed = [run.stderr.strip() for run in runs if run.returncode]
    return bool(failed), f"{len(failed)} of {len(runs)} exports failed: {failed[:1]}"


if __name__ == "__main__":
    judge(main)
