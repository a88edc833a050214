#!/usr/bin/env python3
"""Retiring nodes one at a time, as deploying.md says, loses no data.

Usage: python3 FILE ATOLL_BINARY [--control]. The control adds "atoll status --wait" before each stop, which that section does not ask for.
"""

import os
import time

from lib.byhand import judge, settle
from lib.case import SetupError
from lib.throttle import Relay

KEYS = 100000


def main(world, control):
    nodes = world.mesh("abcde", start=False)  # one site, default roles: a, b and c are keepers
    relay = Relay()
    seeds = ",".join([relay.front(node) for node in nodes])
    relay.start()
    for node in nodes:
        node.flags = [f for f in node.flags if f != "--seed" and "," not in f] + ["--seed", seeds]
        node.start()
    settle(nodes)
    for first in range(0, KEYS, 400):
        nodes[0].ask("MSET", *[w for i in range(first, first + 400) for w in ("stock:%06d" % i, os.urandom(100).hex())])
    settle(nodes)
    relay.slow, last = True, nodes[-1]

    for node in nodes[:3]:
        if control and last.cli("status", "--wait", "80s").returncode:
            raise SetupError("the mesh did not settle")
        code = node.stop()
        time.sleep(4)  # "A few seconds later, on any other machine"
        forgot = last.cli("forget", node.name)
        status = last.cli("status")
        print(
            "%s stopped with %d. %s status exits with %d: %s"
            % (node.name, code, (forgot.stdout + forgot.stderr).strip(), status.returncode, status.stdout.splitlines()[0])
        )
        if code or forgot.returncode or status.returncode and node is not nodes[2]:
            return False, "the operator was stopped in time"
    try:
        keys = last.ask("DBSIZE", patience=30)
    except SetupError as error:
        return True, "no remaining node has the %d saved keys. %s" % (KEYS, error)
    return keys != KEYS, "the mesh has %d of %d keys" % (keys, KEYS)


judge(main, http=True)
