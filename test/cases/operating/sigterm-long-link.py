#!/usr/bin/env python3
"""On SIGTERM a node hands over, and writes on other nodes do not fail, also across a satellite link.

Usage: python3 FILE ATOLL_BINARY [--control]. The control has the same link and load, and stops no node.
"""

import json
import os
import signal
import subprocess
import threading
import time

from lib.byhand import Node, judge, settle
from lib.case import ENV, SetupError
from lib.resp import Conn, Refusal


class Up:
    """A mesh under "atoll up", on emulated links."""

    def __init__(self, world, scenario, *flags, name="mesh"):
        self.world, self.dir = world, os.path.join(world.dir, name)
        with open(self.dir + ".yaml", "w") as file:
            json.dump(scenario, file)
        self.process = subprocess.Popen(
            [world.binary, "up", self.dir + ".yaml", "--dir", self.dir, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV
        )
        world.others.append(self.process)  # its nodes end with it
        listing, end = os.path.join(self.dir, "nodes.json"), time.time() + 60
        while not os.path.exists(listing):
            if self.process.poll() is not None or time.time() > end:
                raise SetupError("the mesh did not start")
            time.sleep(0.1)
        self.nodes = {}
        for entry in json.load(open(listing)):
            node = self.nodes[entry["id"]] = Node.__new__(Node)
            node.world, node.name, node.binary, node.dir = world, entry["id"], world.binary, entry["dir"]
            node.resp, node.http = int(entry["resp"].split(":")[1]), int(entry["http"].rsplit(":", 1)[1].strip("/"))

    def fault(self, **event):
        done = self.world.run("fault", "--dir", self.dir, json.dumps(event))
        if done.returncode:
            raise SetupError("fault %s: %s" % (event, done.stderr))


def process_of(up, name):
    """The process ID of one of the nodes that this "atoll up" has started."""
    for task in os.listdir("/proc/%d/task" % up.process.pid):
        for pid in open("/proc/%d/task/%s/children" % (up.process.pid, task)).read().split():
            words = open("/proc/%s/cmdline" % pid).read().replace("=", "\0").split("\0")
            if "--id" in words and words[words.index("--id") + 1] == name:
                return int(pid)
    raise SetupError("no process for " + name)


def main(world, control):
    lan = dict(rtt="4ms", mbit=300)
    up = Up(
        world,
        dict(
            sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[16, 8], lan=lan)],
            links=[dict(name="satellite", between=["hq", "far"], kind="tunnel", rtt="600ms", mbit=40)],
        ),
    )
    settle(list(up.nodes.values()))
    time.sleep(5)
    victim = up.nodes["hq-0"].status()["standby"]
    answers, running = [], [True]

    def write(node, i):
        time.sleep(i * 0.06)
        conn = Conn(node.resp)
        while running[0]:
            answers.append(conn("INCR", "count:%s:%d" % (node.name, i)))

    writers = [threading.Thread(target=write, args=(node, i), daemon=True) for node in up.nodes.values() if node.name != victim for i in range(10)]
    for writer in writers:
        writer.start()
    time.sleep(4)
    if any(isinstance(answer, Refusal) for answer in answers):
        raise SetupError("writes fail with no fault")
    if not control:
        os.kill(process_of(up, victim), signal.SIGTERM)
    time.sleep(10)
    running[0] = False
    for writer in writers:
        writer.join()
    failed = [answer for answer in answers if isinstance(answer, Refusal)]
    return bool(failed), "%d of %d writes on other nodes failed %s" % (len(failed), len(answers), sorted({answer.split()[0] for answer in failed}))


judge(main, http=True)
