#!/usr/bin/env python3
"""A site that was founded apart sets a string. After the merge the key is the mesh's earlier set, for deletes of other keys.

Promise: where the sides give a key different types, "the later one wins" (docs/merging.md). docs/carrying.md does say to carry
a file each way before such a site takes writes, and these steps do not.

Steps: a mesh has 300 sets. A second later a site that was founded apart sets those keys to strings. The mesh frees 60,000 other keys,
and the site's file is carried in.

Expected, as in the control: all 300 are strings.
Seen: about 250 are still sets.
Cause: `floors.outlived` judged a string that met a head by the shared table of freed times, which takes other keys' deletes
for its own. That has been undone.

Usage: FILE ATOLL_BINARY [--control]. In the control the other keys are not deleted.
"""

from lib.byhand import Node, World, judge
from lib.case import sleep
from lib.islands import App

KEYS = [f"bed:{i}" for i in range(300)]


def test(world: World, control: bool) -> tuple[bool, str]:
    main, _ = world.mesh("ab", "--beacons=false")
    site, app = Node(world, "c", ["--beacons=false", "--solo"]), App(main)
    world.run("init", "--dir", site.dir, "--id", "c", "--secret-file", main.dir + "/secret").check_returncode()
    site.start()
    app.conn.pipeline([("SADD", key, "a") for key in KEYS])
    sleep(1)
    site.ask("MSET", *[word for key in KEYS for word in (key, "v")])
    for first in range(0, 60_000, 500):
        names = [f"session:{i}" for i in range(first, first + 500)]
        app("MSET", *[word for name in names for word in (name, 1)])
        if not control:
            app("DEL", *names)
        if first == 0:
            sleep(22)  # a new node lists freed keys exactly, until its first rounds have ended
    sleep(25)
    site.cli("carry", "out", "stick").check_returncode()
    main.cli("carry", "in", "stick").check_returncode()
    sleep(4)
    sets = sum(app("TYPE", key) != "string" for key in KEYS)
    return sets > 0, f"{sets} of {len(KEYS)} later strings have lost"


judge(test)
