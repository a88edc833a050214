#!/usr/bin/env python3
"""Saved increments that lose a merge must be listed, unless they were dismissed or are past the age.

Three sites of two run with --history-age 20s, and stock is 40. South and then north are cut off, and north takes 5, one at a time.
South returns and drops off again, and hq sets the stock to 50. North returns, and its losing 35 is dismissed. Once north's writes are past the age,
south takes 2 and returns. Its 38 is seconds old, and nobody has seen it. --control dismisses nothing.
"""

import time

from lib.case import SetupError
from lib.relayed import run_threaded

SITES = {site: [site + "0", site + "1"] for site in ("hq", "north", "south")}
NODES = {n: [n[:-1], 16 - i, "--history-age", "20s"] for i, n in enumerate(sum(SITES.values(), []))}


def test(mesh, control):
    hq, north, south = SITES.values()
    mesh.up()
    mesh.must("hq0", "SET", "stock", 40)
    time.sleep(1)
    mesh.split(south)
    time.sleep(5)
    mesh.split(north, south)
    time.sleep(3)
    mesh.settle(north)
    for _ in range(5):
        mesh.must("north0", "DECR", "stock")
    time.sleep(6)
    mesh.split(north)
    mesh.settle(hq + south)
    time.sleep(6)
    mesh.split(north, south)
    time.sleep(3)
    mesh.must("hq0", "SET", "stock", 50)
    mesh.split(south)
    mesh.settle(hq + north)
    time.sleep(2)
    listed = mesh.losers("hq0", "stock")
    if [c["value"] for c in listed] != ["35"]:
        raise SetupError(f"the first loser is not listed: {listed}")
    if not control and mesh.must("hq0", "ATOLL.DISMISS", "stock", listed[0]["version"]) != 1:
        raise SetupError("the dismissal failed")
    time.sleep(27)
    saved = [mesh.must("south0", "DECR", "stock") for _ in range(2)]
    mesh.split()
    mesh.settle()
    time.sleep(5)
    found = {n: [c["value"] for c in mesh.losers(n, "stock")] for n in NODES}
    lacking = [n for n in NODES if not found[n]]
    return bool(lacking), (
        f"south saved {saved}. 5 s after the heal the stock is {mesh.must('south0', 'GET', 'stock')}, "
        f"and {len(lacking)} of 6 nodes list no conflict (south0 lists {found['south0']})."
    )


run_threaded(NODES, test)
