#!/usr/bin/env python3
"""One bad byte in each keeper's log, each in another write, must lose nothing.

a, b and c save 30 keys, and are switched off. d and e save 900 more. a, b and c return and catch
up, which leaves those keys in a parcel file. d and e are retired as the manual says. Then a, b and c
are killed, and each log gets one bad byte, in a different one of the 30 keys. No parcel is touched.
The control damages only two of the three.
"""

import os
import signal
import subprocess
import time

from lib.case import SetupError, need, within
from lib.disk import Conn, main


def test(mesh, control):
    nodes = [mesh.add(name, ram, "keeper") for name, ram in zip("abcde", (16, 12, 8, 6, 4))]
    kept, retired = nodes[:3], nodes[3:]

    def atoll(*args):
        done = subprocess.run([mesh.binary, *args], capture_output=True, text=True, timeout=60, env=mesh.env)
        if done.returncode:
            raise SetupError("%s: %s" % (args[0], done.stderr.strip()))
        return done.stdout

    def at(node, *args):
        return atoll(*args, "--resp", "127.0.0.1:%d" % node.port)

    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    for node in nodes:
        at(node, "status", "--wait", "20s")
    early = {"early%d" % i: os.urandom(20).hex() for i in range(30)}
    for pair in early.items():
        need(10, "no early write", lambda: nodes[0].do("SET", *pair) == "OK")
        time.sleep(0.04)
    time.sleep(1)
    for node in kept:
        node.stop()
    need(20, "d and e do not serve", lambda: retired[0].do("SET", "probe", 1) == "OK")
    late = {"late%d" % i: os.urandom(100).hex() for i in range(900)}
    if set(Conn(retired[0].port).pipeline([("SET", *pair) for pair in late.items()])) != {"OK"}:
        raise SetupError("a late write failed")
    time.sleep(1)
    for node in retired:  # or they would still have these writes in memory, and send them as batches
        node.stop()
    for node in retired:
        node.start()
    need(20, "d and e do not serve again", lambda: retired[0].do("SET", "probe", 2) == "OK")
    for node in kept:
        node.start()
    need(20, "no catching up", lambda: all(n.do("MGET", *late) == list(late.values()) for n in kept))
    for node in retired:
        at(node, "status", "--wait", "30s")
        node.stop(signal.SIGTERM)
        time.sleep(2)
        at(kept[0], "forget", node.name)
        at(kept[0], "status", "--wait", "30s")
    for node in kept:
        node.stop()
    before = [n.files("parcel") for n in kept]
    if not all(before):
        raise SetupError("a keeper has no parcel")
    for i, node in enumerate(kept[:2] if control else kept):
        value, hits = early["early%d" % (5 + 8 * i)].encode(), 0
        for path in node.files("log"):
            data = open(path, "rb").read()
            if value in data:  # the last is the write itself; a standby has its proposal before that
                with open(path, "r+b") as file:
                    file.seek(data.rindex(value))
                    hits += file.write(b"!")
        if not hits:
            raise SetupError("the write is not in the log")
    for node in kept:
        node.start()
    values = {**early, **late}
    if within(15, lambda: all(n.do("MGET", *values) == list(values.values()) for n in kept)):
        return False, "all three serve all %d keys" % len(values)
    first, left = kept[0].do("GET", "late7"), sum(map(os.path.exists, sum(before, []) + [os.path.join(n.dir, "damaged-parcel") for n in kept]))
    kept[0].stop(signal.SIGTERM)
    atoll("recover", "--dir", kept[0].dir, "--secret-file", mesh.secret)
    kept[0].start()
    at(kept[0], "status", "--wait", "20s")
    lost = [key for key in values if kept[1].do("GET", key) != values[key]]
    return True, "GET gives %.40r; %d of the sound parcel files are left; after recover %d saved keys are gone, %d of them early" % (
        first, left, len(lost), sum(key in early for key in lost))


main(test)
