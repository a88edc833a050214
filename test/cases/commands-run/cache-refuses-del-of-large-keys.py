#!/usr/bin/env python3
"""A cache must take a DEL of 40 large keys, as a keeper does, also after its keeper has restarted.

An app sets 40 keys of 60 kB on a cache. The three keepers restart politely, one at a time. The app then tries for 8 s to delete the keys.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it reads some key first)
"""

import signal
import subprocess
import time

from lib.case import SetupError, need
from lib.disk import Conn, Mesh, main


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    keepers = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    cache = mesh.add("d", 2, "cache")
    mesh.found(keepers[0])

    def wait_for(port: int) -> None:
        if subprocess.run([mesh.binary, "status", "--wait", "20s", "--resp", f"127.0.0.1:{port}"], capture_output=True, env=mesh.env).returncode:
            raise SetupError("a keeper did not settle")

    for node in mesh.nodes:
        node.start()
    for node in keepers:
        wait_for(node.port)
    keys = [f"photo:{i}" for i in range(40)]
    for key in keys:
        need(10, "a SET failed", lambda key=key: cache.do("SET", key, "x" * 60_000) == "OK")
    for node in keepers:
        node.stop(signal.SIGTERM)
        node.start()
        wait_for(node.port)
    time.sleep(3)
    app, tries, end = Conn(cache.port), 0, time.monotonic() + 8
    if control:
        app.do("GET", "other")
    while (answer := app.do("DEL", *keys)) != 40 and time.monotonic() < end:
        tries += 1
        time.sleep(0.2)
    return answer != 40, f"after {tries} refusals the answer is {answer!r}"


main(test)
