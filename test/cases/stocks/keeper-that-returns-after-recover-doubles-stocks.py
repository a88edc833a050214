#!/usr/bin/env python3
"""After `atoll recover` and one restore, a sound keeper that returns adds no units to a stock.

Promises: O67 ("If a sound keeper does return, its data merges"), O36 (no units created), A71.
Trigger: the steps of "Every copy is lost" in docs/deploying.md, with no reclaim, no write-off and only one restore. A keeper
that was thought lost then starts. A stock of 10 reads 20, and once the two wiped folders are written off it grants all 20.
The control leaves out the restore.
Cause: ATOLL.FILLSTOCK (internal/api/server/shares.go) is a new supply. A backup has only each site's units, and
not the ledger's lines, so the merge cannot tell that the original and the restored units are the same ones.
"""

import signal

from lib.byhand import World, judge, settle
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c = world.mesh("abc")
    a.ask("ATOLL.STOCK", "beds", "", 10)
    if a.cli("backup", "backup.atoll").returncode:
        raise SetupError("no backup")
    settle(nodes)
    for node in nodes:
        node.stop(signal.SIGKILL)
    a.wipe()
    b.wipe()
    if world.run("recover", "--dir", a.dir, "--id", "a").returncode:
        raise SetupError("recover failed")
    a.start()
    b.start()
    settle([a, b])
    if not control and a.cli("restore", "backup.atoll").returncode:
        raise SetupError("restore failed")
    c.start()
    settle(nodes)
    sleep(2)
    total = a.ask("GET", "beds")
    a.cli("forget", "--lost", "a", "b")
    sleep(3)
    granted = sum(isinstance(a.once("ATOLL.TAKE", "beds", 1), int) for _ in range(25))
    return total != "10" or granted > 10, f"a stock of 10 reads {total} after the merge, and granted {granted} takes"


if __name__ == "__main__":
    judge(test)
