#!/usr/bin/env python3
"""serve --show-settings "checks the values and the secrets", and exits with 0 only if they are good (running.md).

Usage: python3 FILE ATOLL_BINARY [--control]. The control checks a good file.
"""

import json
import os
import subprocess

from lib.byhand import judge
from lib.case import SetupError, free_port


def main(world, control):
    if world.run("init", "--dir", "data", "--id", "alpha").returncode:
        raise SetupError("init failed")
    with open(os.open(os.path.join(world.dir, "other.secret"), os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write("a-new-secret-without-the-mesh-name\n")
    good = {"dir": "data", "listen": "127.0.0.1:%d" % free_port(), "resp": "127.0.0.1:%d" % free_port(), "http": ""}
    mistakes = [
        {"resp": "0.0.0.0:%d" % free_port()},
        {"resp": "127.0.0.1"},
        {"listen": "7379"},
        {"tls-cert": "missing.pem", "tls-key": "missing.pem"},
        {"secret-file": "other.secret"},
        {"id": "bravo"},
    ]
    missed = 0
    for mistake in [{}] if control else mistakes:
        with open(os.path.join(world.dir, "atoll.yaml"), "w") as file:
            file.write("".join("%s: %s\n" % (k, json.dumps(v)) for k, v in {**good, **mistake}.items()))
        check = world.run("serve", "--config", "atoll.yaml", "--show-settings").returncode
        try:
            refusal = world.run("serve", "--config", "atoll.yaml", timeout=2).stderr.splitlines()[-1]
        except subprocess.TimeoutExpired:
            refusal = None
        missed += check == 0 and refusal is not None
        print("%s: the check exits with %d; serve: %s" % (mistake, check, refusal or "runs"))
    return missed > 0, "%d files passed the check, and serve then refused them" % missed


judge(main, http=True)
