#!/usr/bin/env python3
"""restore --overwrite gives a hash the file's deadline, and so ends a field that an app has just saved with none. No conflict lists it.

Usage: FILE ATOLL_BINARY [--control]

Promises: B5, O33; docs/cli.md ("If that shortens their life, --overwrite first copies them to its conflicts").
Trigger: the field is saved after the restore has begun, and before it reaches that key. In the control it is saved earlier.
Cause: Spool.Load calls archiveShortened once, before all of the file's strings, and ATOLL.LOAD later sets the deadline unchecked.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.byhand import World, judge
from lib.case import SetupError, need, sleep
from lib.resp import as_map


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("abc", "--beacons=false")[0]
    node.ask("MSET", *[word for i in range(300) for word in (f"k{i:03}", "v")])
    node.ask("HSET", "roster", "ann", "north")
    node.ask("EXPIRE", "roster", 8)
    node.cli("backup", "backup.atoll").check_returncode()
    node.ask("PERSIST", "roster")
    node.ask("DEL", "k000")
    if control:
        node.ask("HSET", "roster", "bob", "south")
    with ThreadPoolExecutor() as pool:
        restore = pool.submit(node.cli, "restore", "backup.atoll", "--overwrite", "--rate", "100")
        need(10, "the restore wrote nothing", lambda: node.ask("EXISTS", "k000"))
        if not control:
            node.ask("HSET", "roster", "bob", "south")
        if node.ask("TTL", "roster") != -1:
            raise SetupError("the restore reached the hash first")
        restore.result().check_returncode()
    sleep(max(node.ask("TTL", "roster"), 0) + 2)
    value, losers = node.ask("HGET", "roster", "bob"), [as_map(c)["value"] for c in node.ask("ATOLL.CONFLICTS", "roster")]
    return "south" not in [value, *losers], f"expected the saved field as a value or a conflict; got {value!r} and {losers}"


judge(test)
