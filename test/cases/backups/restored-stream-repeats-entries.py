#!/usr/bin/env python3
"""XREAD gives each entry of a restored stream once, during the restore and after it.

Usage: python3 FILE ATOLL_BINARY [--control]. The control's stream fits in one batch of the restore.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.case import SetupError
from lib.relayed import Connection, run_threaded

NODES = {"a": ["hq", 16], "b": ["hq", 15], "c": ["north", 8], "d": ["north", 7]}


def test(mesh, control):
    each = 10 if control else 4000

    def add(node):
        c = Connection(mesh.resp[node])
        c.send(*[("XADD", "log", "*", "n", os.urandom(8).hex()) for _ in range(each)])
        for _ in range(each):
            c.reply()

    def cli(*words):
        if (done := mesh.cli("b", *words, os.path.join(mesh.dir, "all.bak"))).returncode:
            raise SetupError(done.stderr)
        time.sleep(2)  # the host joins what is forked

    def read(waits=lambda: False):
        got, cursor, c = [], "0", Connection(mesh.resp["a"])
        while (reply := c("XREAD", "STREAMS", "log", cursor)) or waits():
            for cursor, fields in reply[0][1] if isinstance(reply, list) else []:
                got.append(fields[1])
        return got

    mesh.up()
    add("a")
    mesh.split("cd")
    time.sleep(3)
    mesh.settle("cd")
    add("a")
    add("c")
    mesh.split()
    mesh.settle()
    time.sleep(2)
    add("a")
    mesh.must("a", "XGROUP", "CREATE", "log", "g", "0")
    mesh.must("a", "XREADGROUP", "GROUP", "g", "c", "STREAMS", "log", ">")
    cli("backup")
    want, readers = sorted(read()), []
    for flags in [], ["--rate", "7000"]:
        for n in NODES:
            mesh.stop(n)
            mesh.wipe(n)
        mesh.up()
        restore = ThreadPoolExecutor().submit(cli, "restore", *flags)
        readers += [read(lambda: not restore.done()), read()]
        restore.result()
    line = f"of {len(want)} entries, readers got (in all, different) {[(len(got), len(set(got))) for got in readers]}"
    return any(sorted(got) != want for got in readers), line


run_threaded(NODES, test)
