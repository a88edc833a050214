#!/usr/bin/env python3
"""A backup can be restored after every keeper's disk is gone, while the caches live on.

Three keepers and three caches. After a backup, the caches read one later write. The keepers
are killed, and return with empty folders. If the restore fails, it must name a way out, and
that must work: all nodes then give the same values. The control wipes only two keepers.
"""

import os
import shutil
import signal
import subprocess

from lib.case import SetupError, need, within
from lib.disk import main


def test(mesh, control):
    keepers = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    caches = [mesh.add(name, 2) for name in "def"]
    nodes, backup = keepers + caches, os.path.join(mesh.root, "backup")

    def atoll(*args):
        return subprocess.run([mesh.binary, *args], capture_output=True, text=True, timeout=60, env=mesh.env)

    def through_a_cache(*args):
        return atoll(*args, "--resp", "127.0.0.1:%d" % caches[0].port)

    mesh.found(keepers[0])
    for node in nodes:
        node.start()
    values = {"key%d" % i: str(i) for i in range(200)}
    need(20, "no first write", lambda: caches[0].do("MSET", *[x for pair in values.items() for x in pair]) == "OK")
    need(30, "the roles did not settle", lambda: [n.status().get("role") for n in nodes] == ["keeper"] * 3 + ["cache"] * 3)
    if through_a_cache("backup", backup).returncode:
        raise SetupError("no backup")
    need(10, "no later write", lambda: caches[1].do("SET", "key0", "later") == "OK" and caches[1].do("GET", "key0") == "later")
    for node in keepers:
        node.stop()
    for node in keepers[:2] if control else keepers:
        shutil.rmtree(node.dir)
    for node in keepers:
        node.start()
    need(30, "no host", lambda: caches[0].do("SET", "meanwhile", 1) == "OK")

    done = through_a_cache("restore", backup)
    if done.returncode:
        if "atoll recover" not in done.stderr:
            return True, "the restore fails, and names no way out: %s" % done.stderr.strip()
        keepers[0].stop(signal.SIGTERM)
        done = atoll("recover", "--dir", keepers[0].dir, "--secret-file", mesh.secret)
        keepers[0].start()
        if done.returncode == 0:
            done = through_a_cache("restore", backup, "--retry-for", "30s")
    if done.returncode:
        return True, "the way out fails: %s" % done.stderr.strip()

    def answers():
        return [n.do("MGET", "meanwhile", *values) for n in nodes]

    def agree():
        first, *others = answers()
        return isinstance(first, list) and all(a == first for a in others) and first[0] == "1" and first[2:] == list(values.values())[1:]

    if within(30, agree):
        return False, "the backup is restored, and all nodes agree"
    return True, "30 s after the restore the nodes give %r" % [a[:3] if isinstance(a, list) else a for a in answers()]


main(test)
