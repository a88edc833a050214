#!/usr/bin/env python3
"""Keepers whose logs have lost different writes must mend each other, also if each was the last of its epoch.

Three keepers go through five epochs, with five writes in each, and are killed. Each log then gets a bad byte in
one write: the last of another old epoch. Two sound copies of each write remain. The control takes the third of each epoch.
"""

import os
import time

from lib.case import SetupError, need, within
from lib.disk import main


def test(mesh, control):
    nodes = [mesh.add(name, ram, "keeper") for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    values = {}
    for epoch in range(5):
        for node in nodes:
            node.start()
        need(20, "no island", lambda: all(n.do("SET", "probe", epoch) == "OK" for n in nodes))
        time.sleep(1)
        for i in range(5):
            key = "key%d:%d" % (epoch, i)
            values[key] = os.urandom(20).hex()
            need(10, "no write", lambda: nodes[0].do("SET", key, values[key]) == "OK")
            time.sleep(0.1)
        time.sleep(0.7)
        for node in nodes:
            node.proc.kill()
        for node in nodes:
            node.stop()
    for epoch, node in enumerate(nodes):
        value, hits = values["key%d:%d" % (epoch, 2 if control else 4)].encode(), 0
        for path in node.files("log"):
            data = open(path, "rb").read()
            if value in data:  # a standby has it twice
                with open(path, "r+b") as file:
                    hits += bool(file.write(data.replace(value, b"!" + value[1:])))
        if not hits:
            raise SetupError("the write is not in the log")
    for node in nodes:
        node.start()
    if within(20, lambda: all(n.do("MGET", *values) == list(values.values()) for n in nodes)):
        return False, "all three serve all keys"
    return True, "20 s after the start GET gives %.70r and SET %.70r" % (nodes[0].do("GET", "key4:0"), nodes[0].do("SET", "x", 1))


main(test)
