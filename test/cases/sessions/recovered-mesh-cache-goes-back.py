#!/usr/bin/env python3
"""In a mesh that was once recovered, a restarted cache must still not go back.

Keepers a, b, c, d and cache e. The mesh begins with `atoll recover`, before e exists. Later c and d
are off while e saves 9 over 12. Then a, b and e go off, and c, d and e return.
The control begins with `atoll init`.
"""

import subprocess
import time

from lib.case import SetupError, need
from lib.disk import main


def test(mesh, control):
    a, b, c, d = keepers = [mesh.add(name, ram, "keeper", site) for name, ram, site in zip("abcd", (16, 12, 8, 6), ("hq", "hq", "camp", "camp"))]
    e = mesh.add("e", 2, "cache", "hq")

    def atoll(*args):
        done = subprocess.run([mesh.binary, *args], capture_output=True, text=True, timeout=60, env=mesh.env)
        if done.returncode:
            raise SetupError("%s: %s" % (args[0], done.stderr.strip()))

    mesh.found(a)
    if not control:
        atoll("recover", "--dir", a.dir, "--id", "a")
    for node in keepers + [e]:
        node.start()
        if node is not a:
            atoll("status", "--wait", "20s", "--resp", "127.0.0.1:%d" % node.port)
    need(10, "no first write", lambda: e.do("SET", "beds", 12) == "OK")
    need(10, "camp lacks it", lambda: c.do("GET", "beds") == d.do("GET", "beds") == "12")
    for node in (c, d):
        node.stop()
    need(10, "no second write", lambda: e.do("SET", "beds", 9) == "OK" and e.do("GET", "beds") == "9")
    time.sleep(4)
    for node in (e, a, b):
        node.stop()
    for node in (c, d, e):
        node.start()
    need(20, "camp does not serve", lambda: c.do("GET", "beds") == "12")
    for _ in range(30):
        value = e.do("GET", "beds")
        if value == "12":
            return True, "the cache that saved and read 9 gives 12 after its restart"
        time.sleep(0.2)
    return False, "the restarted cache gives %.60r" % value


main(test)
