#!/usr/bin/env python3
"""A pipeline that is resent to the same node after a polite restart must count no increment twice.

Four clients send pipelines of 2,000 increments, each in one write, and send the whole again if the connection is lost, as redis-py does.
Their node gets SIGTERM and is started again, up to 25 times.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the node is killed instead)
"""

import signal
import threading
import time

from lib.case import need
from lib.disk import Conn, Mesh, main


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    node, done = nodes[2], threading.Event()
    need(20, "the mesh did not start", lambda: node.do("SET", "ready", 1) == "OK")
    twice: list[int] = []

    def app(name: int) -> None:
        conn, call = None, 0
        while not done.is_set():
            try:
                conn = conn or Conn(node.port)
                replies = conn.pipeline([("INCR", f"{name}:{call}:{i}") for i in range(2000)])
            except OSError:
                conn = None
                time.sleep(0.05)
                continue
            if 2 in replies:
                twice.append(replies.count(2))
            call += 1

    for name in range(4):
        threading.Thread(target=app, args=(name,), daemon=True).start()
    for stops in range(1, 26):
        time.sleep(0.3)
        node.stop(signal.SIGKILL if control else signal.SIGTERM)
        node.start()
        need(20, "the node did not come back", lambda: node.do("SET", "ready", 1) == "OK")
        time.sleep(0.3)
        if twice or control and stops == 12:
            break
    done.set()
    return bool(twice), f"in {stops} restarts, {sum(twice)} increments counted twice"


main(test)
