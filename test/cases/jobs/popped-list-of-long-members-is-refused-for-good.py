"""ATOLL.POPPED gets TRYAGAIN for good if a sorted set has a few held members of the greatest length, so those jobs cannot be had back.

Promise (docs/lists.md): ATOLL.POPPED lists an item "that was sent to a worker whose machine had died or lost its link", for a week.
A sorted set's member may have 64 KiB (docs/commands.md).

Steps: a sorted set has six members of 64 KiB. Six workers, whose link is down, take one each with BZPOPMIN.
Expected: all six are listed. Seen: "TRYAGAIN the host has not given the whole list", at each try.
With --control the members have 60,000 bytes. bin/atoll-0.6.0 takes no such members.

Cause, from the code: the list comes in pages, and a later page is asked for by a row's whole key, which has the member in it.
That op (collection.HeldOp) is then larger than a value may be, so fetchPages never gets its page.
"""

import socket
import subprocess

from lib.byhand import judge
from lib.case import SetupError, need, sleep
from lib.resp import Conn, Refusal


def test(world, control):
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SetupError("run this in a network namespace of its own, as test/cases/run does")
    host, node = world.mesh("ab")
    for job in range(6):
        if isinstance(reply := host.once("ZADD", "due", job, str(job).ljust(60_000 if control else 65_536, ".")), Refusal):
            raise SetupError(reply)
    workers = [Conn(node.resp) for _ in range(6)]
    rules = "".join(f"tcp sport {node.resp} tcp dport {worker.sock.getsockname()[1]} drop; " for worker in workers)
    subprocess.run(["nft", "-f", "-"], input=f"table ip dead {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n", text=True, check=True)
    for worker in workers:
        worker.send(("BZPOPMIN", "due", 0))
    need(20, "the workers took nothing", lambda: host.ask("ZCARD", "due") == 0)
    for _ in range(5):
        if not isinstance(listed := host.once("ATOLL.POPPED", "due"), Refusal):
            return len(listed) != 6, f"{len(listed)} of 6 jobs are listed"
        sleep(1)
    return True, f"five tries got {listed}"


judge(test)
