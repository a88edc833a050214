#!/usr/bin/env python3
"""Adding a larger node to a healthy site fails no write on the site's caches.

Usage: FILE ATOLL [--control]. Five nodes at their defaults hold 500,000 keys, and apps count on the two caches.
Two larger nodes join in turn. In the control they are smaller, with --role keeper, so they fetch the same copy.
"""

import os
import shutil
import threading
import time

from lib.byhand import Node, World, judge
from lib.case import SetupError
from lib.resp import Conn, Refusal


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abcde")
    loader = Conn(nodes[0].resp, 15)
    for batch in range(1250):
        pairs = [word for i in range(400) for word in (f"key:{batch}:{i}", os.urandom(24).hex())]
        if loader("MSET", *pairs) != "OK":
            raise SetupError("the store did not fill")
    time.sleep(3)
    failed: list[str] = []
    done = threading.Event()

    def count(node: Node) -> None:
        app = Conn(node.resp, 15)
        while not done.is_set():
            if isinstance(reply := app("INCR", node.name), Refusal):
                failed.append(f"{node.name}: {reply}")

    apps = [threading.Thread(target=count, args=(node,), daemon=True) for node in nodes[3:]]
    for app in apps:
        app.start()
    for i in range(2):
        flags = ["--ram-gib", str(8 + i), "--role", "keeper"] if control else ["--ram-gib", str(128 + i)]
        new = Node(world, f"new{i}", [*flags, "--seed", f"127.0.0.1:{nodes[0].mesh}"])
        os.mkdir(new.dir, 0o700)
        shutil.copy(os.path.join(nodes[0].dir, "secret"), new.dir)
        new.start()
        if new.cli("status", "--wait", "40s").returncode:
            raise SetupError("the new node did not settle")
        time.sleep(5)
    done.set()
    for app in apps:
        app.join()
    return bool(failed), f"{len(failed)} writes failed, with no fault and no stop: {failed[:2]}"


judge(main)
