#!/usr/bin/env python3
"""One run of `atoll restore`, through one node, gives each stock the backup's units and no more.

Promises: O31 and O36 (no doubling, no units created), A71.
Trigger: the link to the host's site drops during the restore, and returns later. The restore exits with 0 and no warning.
After the merge, the stocks that were on their way hold 20 units instead of 10, and all 20 can be taken. The control has no split.
Cause: sumOf (cmd/atoll/bulk/load.go) takes ATOLL.FILLSTOCK for harmless to repeat, and sends it again, bare, after UNCERTAIN.
The old host has run the first attempt and the new island runs the second, and two supplies of a stock add up.
Fix: give a fill an identity (the backup's, or an ATOLL.ONCE with `adds`), so that two of them count once.
"""

import threading
from collections import Counter

from lib.byhand import World
from lib.case import SetupError, need, sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn

KEYS = [f"beds:{i}" for i in range(3000)]


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    def cut() -> None:
        host = Conn(mesh.resp["a"])
        need(30, "the restore did not begin", lambda: host("DBSIZE") >= 200, every=0.002)
        if not control:
            mesh.cut = {(x, y) for x in "ab" for y in "cd"}  # one way first, so that some answers are sure to be lost
            sleep(0.2)
            mesh.split(["a", "b"])

    def totals() -> list[str]:
        return Conn(mesh.resp["a"]).pipeline([("GET", key) for key in KEYS])

    with World(mesh.binary) as old:
        source, _ = old.mesh("ef")
        for i in range(0, len(KEYS), 500):
            Conn(source.resp).pipeline([("ATOLL.STOCK", key, "", 10) for key in KEYS[i : i + 500]])
        source.cli("backup", "backup.atoll")
        mesh.delay = lambda x, y: 0.04 * ((x in "ab") != (y in "ab"))
        mesh.up()
        cutter = threading.Thread(target=cut)
        cutter.start()
        done = mesh.cli("c", "restore", old.dir + "/backup.atoll")
        cutter.join()
    if done.returncode:
        raise SetupError(done.stderr)
    mesh.split()
    mesh.settle()
    need(30, "the merge did not end", lambda: all(str(total).isdigit() for total in totals()))
    sleep(2)
    found = totals()
    taken = mesh.ask("a", "ATOLL.TAKE", KEYS[found.index(max(found, key=int))], 20)
    return set(found) != {"10"}, f"restore said {done.stdout.strip()!r}; expected 10 in each stock, got {dict(Counter(found))}; a take of 20 gave {taken!r}"


if __name__ == "__main__":
    run_threaded(dict(a=("hq", 64), b=("hq", 32), c=("north", 16), d=("north", 8)), test)
