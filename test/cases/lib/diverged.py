"""Two sites with much to merge over a thin radio."""

import base64
import os
import threading
import time

from lib import relayed
from lib.case import SetupError
from lib.lanes import Measured, thin
from lib.resp import Refusal

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["hq", 14], "d": ["north", 8], "e": ["north", 7]}
KEYS, MBIT = 4000, 2
plain_bound = relayed.bound
relayed.bound = lambda kind: Measured(fileno=plain_bound(kind).detach())


def diverge(mesh):
    """Each side of a split saves keys of its own. The radio between them is thin."""
    mesh.up()
    mesh.must("a", "SET", "old", "1")
    time.sleep(1)
    mesh.split("de")
    time.sleep(3.5)
    for n in "ad":
        for first in range(0, KEYS, 100):
            mesh.must(n, "MSET", *[w for i in range(first, first + 100) for w in ("%s:%d" % (n, i), base64.b64encode(os.urandom(1000)).decode())])
    time.sleep(1)
    mesh.delay = thin(lambda a, b: NODES[a][0] != NODES[b][0] and (NODES[a][0], MBIT))


def longest_gaps(mesh, command, seconds):
    """For each node, the longest time in which it did not serve the command."""
    gaps, refusals, end = dict.fromkeys(NODES, 0), set(), time.monotonic() + seconds

    def probe(n):
        last = time.monotonic()
        while time.monotonic() < end:
            try:
                reply = mesh.ask(n, *command)
            except OSError as error:
                reply = Refusal(type(error).__name__)
            gaps[n] = max(gaps[n], round(time.monotonic() - last, 1))
            if isinstance(reply, Refusal):
                refusals.add(str(reply)[:70])
            else:
                last = time.monotonic()
            time.sleep(0.1)

    threads = [threading.Thread(target=probe, args=(n,)) for n in NODES]
    [t.start() for t in threads], [t.join() for t in threads]
    if any(mesh.info(n)["members"] != str(len(NODES)) for n in NODES):
        raise SetupError("the nodes are not one island")
    print("refusals:", sorted(refusals))
    return gaps
