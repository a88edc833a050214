#!/usr/bin/env python3
"""After the manual's steps for `atoll recover`, the keepers must serve, also if some node is away.

Three keepers and three caches. The keepers are killed and return with empty folders. One is stopped,
recovered and started. One cache is switched off throughout. In the control it stays on.
"""

import shutil
import signal
import subprocess
import time

from lib.case import SetupError, need
from lib.disk import main


def test(mesh, control):
    keepers = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    caches = [mesh.add(name, 2) for name in "def"]

    def atoll(*args):
        return subprocess.run([mesh.binary, *args], capture_output=True, text=True, timeout=60, env=mesh.env)

    mesh.found(keepers[0])
    for node in mesh.nodes:
        node.start()
    need(20, "no first write", lambda: caches[0].do("SET", "beds", 12) == "OK")
    need(30, "the roles did not settle", lambda: [n.status().get("role") for n in mesh.nodes] == ["keeper"] * 3 + ["cache"] * 3)
    time.sleep(3)
    for node in keepers + ([] if control else caches[2:]):
        node.proc.kill()
    for node in keepers:
        node.stop()
        shutil.rmtree(node.dir)
    time.sleep(0.1)
    for node in keepers:
        node.start()
    need(30, "no host", lambda: caches[0].do("SET", "meanwhile", 1) == "OK")
    time.sleep(3)
    keepers[0].stop(signal.SIGTERM)
    if atoll("recover", "--dir", keepers[0].dir, "--secret-file", mesh.secret).returncode:
        raise SetupError("recover failed")
    keepers[0].start()
    done = atoll("status", "--wait", "25s", "--resp", "127.0.0.1:%d" % keepers[0].port)
    time.sleep(3)
    answers = {n.name: n.do("GET", "meanwhile") for n in mesh.nodes if n.running()}
    if done.returncode == 0 and set(answers.values()) == {"1"}:
        return False, "all nodes serve"
    return True, "status --wait exits with %d; GET gives %s; %s" % (done.returncode, {k: str(v)[:30] for k, v in answers.items()}, done.stderr.strip())


main(test)
