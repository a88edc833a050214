"""Release 0.6.0 fills every disk with its own files, and stops for good. After an upgrade the mesh serves again, and has lost no job.

Steps: as in draining-a-merged-queue-fills-the-disks, on 0.6.0. Every free byte that is left is then taken, and all nodes are upgraded.
Expected: the workers get each job that they have not had, but for those whose pops were in flight.
The control runs the new program throughout. Needs root, for tmpfs in a mount namespace of its own.
"""

import contextlib
import signal

from _disks import deletes, drain, free_mib, judge_on_disks, merge_full_queues
from lib.byhand import World
from lib.case import need, sleep
from lib.releases import install, release

WORKERS = 10


def test(world: World, control: bool) -> tuple[bool, str]:
    a, *_ = nodes = world.mesh("abcd", start=False, binary="" if control else release("0.6.0"))
    pushed = merge_full_queues(nodes)
    done = drain(a, pushed * 9 // 10, WORKERS, ("BLPOP", "jobs", 1))
    need(0, f"0.6.0 still saves, after {done} pops and with {free_mib(nodes)} MiB free", lambda: control or not deletes(a, 5))
    for node in nodes:
        node.stop(signal.SIGKILL)
        with contextlib.suppress(OSError), open(f"{node.dir}/ballast", "wb", buffering=0) as ballast:
            while not control:
                ballast.write(bytes(4096))
    install(world.binary, nodes)
    sleep(5)
    done += drain(a, pushed - done, WORKERS, ("BLPOP", "jobs", 1))
    damaged = sum("is damaged" in open(node.dir + ".log").read() for node in nodes)
    broken = done < pushed - 2 * WORKERS or damaged > 0 or not deletes(a, 10)
    return broken, f"workers got {done} of {pushed} jobs; {damaged} folders were damaged; the disks have {free_mib(nodes)} MiB free"


judge_on_disks(test)
