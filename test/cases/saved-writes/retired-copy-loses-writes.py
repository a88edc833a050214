#!/usr/bin/env python3
"""A copied folder's saved writes come in with --copy-of, and retiring it by the manual loses none.

Usage: python3 FILE ATOLL_BINARY [--control]. The control waits 15 s more before it retires the node.
"""

import os
import shutil
import signal
import time

from lib.byhand import Node, judge, settle
from lib.case import SetupError
from lib.throttle import Relay

KEYS = 40000


def main(world, control):
    a, b, c = nodes = world.mesh("abc", start=False)
    copies = [Node(world, node.name, [], folder="copy-" + node.name) for node in (b, c)]
    relay = Relay()
    seeds = ",".join([relay.front(node) for node in nodes + copies])
    relay.start()
    for node in nodes + copies:
        node.flags = [f for f in node.flags if f != "--seed" and "," not in f] + ["--seed", seeds]
    for node in nodes:
        node.start()
    settle(nodes)
    a.ask("SET", "first", "1")
    time.sleep(1)
    for node in nodes:
        node.stop()

    # Copies of two folders run as an island of their own, and save writes.
    for copy in copies:
        shutil.copytree(os.path.join(world.dir, copy.name), copy.dir)
        copy.start()
    copies[0].ask("SET", "second", "1")
    for first in range(0, KEYS, 400):
        copies[0].ask("MSET", *[w for i in range(first, first + 400) for w in ("stock:%06d" % i, os.urandom(100).hex())])
    for copy in copies:
        copy.process.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.start()
    settle(nodes)
    time.sleep(3)
    for copy in copies:
        copy.process.send_signal(signal.SIGCONT)
    if [copy.process.wait(20) for copy in copies] != [1, 1]:
        raise SetupError("the copies did not exit on meeting their mesh")

    relay.slow = True

    # deploying.md: start it under a new ID. "To be rid of it, wait for
    # atoll status --wait 5m to succeed there, and retire it."
    for copy in copies:
        old, copy.name = copy.name, "new-" + copy.name
        copy.start("--copy-of", old, "--ram-gib", "4")
        began = time.time()
        waited = copy.cli("status", "--wait", "80s")
        if waited.returncode:
            raise SetupError("status --wait failed: " + waited.stderr)
        print("%s: status --wait succeeded after %.1f s: %s" % (copy.name, time.time() - began, waited.stdout.splitlines()[0]))
        time.sleep(15 if control else 0)
        if copy.stop():
            raise SetupError("the node did not stop with 0")
        time.sleep(3)
        print(a.cli("forget", copy.name).stdout.strip())
    time.sleep(10)
    missing = KEYS + 2 - min(node.ask("DBSIZE") for node in nodes)
    return missing > 0, "%d saved keys are missing from the mesh; its status: %s" % (missing, a.cli("status").stdout.splitlines()[0])


judge(main, http=True)
