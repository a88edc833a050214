#!/usr/bin/env python3
"""After `atoll recover`, a cache that outlived the keepers must agree with its island, and take a restore.

Three keepers and a cache. The keepers are killed and their folders emptied. One is recovered, and
all three start. The control restarts the cache too. It tries up to four times.
"""

import os
import shutil
import subprocess
import time

from lib.case import SetupError, need, within
from lib.disk import main
from lib.resp import Refusal


def attempt(mesh, control, number):
    keepers = [mesh.add(name + number, ram) for name, ram in zip("abc", (16, 12, 8))]
    cache, backup = mesh.add("d" + number, 2, "cache"), os.path.join(mesh.root, "backup" + number)

    def atoll(*args):
        return subprocess.run([mesh.binary, *args], capture_output=True, text=True, timeout=60, env=mesh.env)

    def at(node, *args):
        return atoll(*args, "--resp", "127.0.0.1:%d" % node.port)

    mesh.found(keepers[0])
    for node in mesh.nodes:
        node.start()
    for node in mesh.nodes:
        at(node, "status", "--wait", "20s")
    need(20, "no first write", lambda: cache.do("MSET", "beds", 12, "cots", 5) == "OK")
    if at(cache, "backup", backup).returncode:
        raise SetupError("no backup")
    need(10, "no later write", lambda: cache.do("SET", "beds", 9) == "OK" and cache.do("GET", "beds") == "9")
    time.sleep(3)
    for node in keepers:
        node.proc.kill()
    for node in keepers:
        node.stop()
        shutil.rmtree(node.dir)
    time.sleep(5.5)
    if atoll("recover", "--dir", keepers[0].dir, "--id", keepers[0].name, "--secret-file", mesh.secret).returncode:
        raise SetupError("recover failed")
    for node in keepers:
        node.start()
    if at(keepers[0], "status", "--wait", "20s").returncode:
        raise SetupError("the keepers did not settle")
    if control:
        cache.stop()
        cache.start()
    if not within(3, lambda: cache.do("GET", "beds") is None):
        done = at(cache, "restore", backup, "--retry-for", "5s")
        if not within(25, lambda: (got := cache.do("GET", "beds")) == keepers[0].do("GET", "beds") and not isinstance(got, Refusal)):
            return "over 30 s after the recovery beds is %r on the keepers and %r on the cache; a restore there exits with %d: %s" % (
                keepers[0].do("GET", "beds"), cache.do("GET", "beds"), done.returncode, done.stderr.partition("\n")[0])
    for node in mesh.nodes:
        node.stop()
    mesh.nodes.clear()


def test(mesh, control):
    for number in "1234":
        if fault := attempt(mesh, control, number):
            return True, "try %s: %s" % (number, fault)
    return False, "the cache agreed with its island each time"


main(test)
