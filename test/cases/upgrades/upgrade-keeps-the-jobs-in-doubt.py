"""The jobs that ATOLL.POPPED lists on 0.6.0 are still listed after an upgrade, and after the next restart.

Promise: docs/lists.md, "Losing no job".
Steps: workers take jobs of 50 kB from a node that dies before it has told the host that they have them. Upgrade, and restart.
The control runs the new release from the start.
"""

import signal

from lib.byhand import World, judge, settle
from lib.case import SetupError, sleep
from lib.releases import release, upgrade
from lib.resp import Conn

WORKERS = 12


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _, c = nodes = world.mesh("abc", binary="" if control else release("0.6.0"))
    jobs = {f"job{i:02}".ljust(50_000, ".") for i in range(WORKERS)}
    for job in jobs:
        a.ask("RPUSH", "jobs", job)
    workers = [Conn(c.resp) for _ in jobs]
    for worker in workers:
        worker.send(("BLPOP", "jobs", 0))
    for worker in workers:
        worker.reply()
    c.stop(signal.SIGKILL)  # 0.6.0 tells the host a second later that they have them
    c.start()
    settle(nodes)
    before = {row[2] for row in a.ask("ATOLL.POPPED", "jobs")}
    if not (before or control):
        raise SetupError("the node has not died in time")
    missing = []
    for _ in range(2):
        upgrade(world, nodes)
        sleep(1)
        missing.append(len(before - {row[2] for row in c.ask("ATOLL.POPPED", "jobs")}))
    return any(missing), f"of {len(before)} listed jobs, so many are missing after each start: {missing}"


judge(test)
