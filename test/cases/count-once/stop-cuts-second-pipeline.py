#!/usr/bin/env python3
"""A pipeline that a polite stop cuts must count no increment twice, also if it is not its connection's first.

A client sends pipelines of 2,000 increments in ten parts, 50 ms apart, as over a slow link. It reads the replies at the end.
The node gets SIGTERM after the sixth part of the second pipeline. The client sends all of that again to the next process.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the first pipeline has a connection of its own)
"""

import os
import signal
import socket
import threading
import time

from lib.case import SetupError, need
from lib.disk import Mesh, main

PARTS, EACH = 10, 200
SIGNAL = signal.SIGKILL if os.environ.get("KILL") else signal.SIGTERM


def pipeline(sock: socket.socket, name: str, midway: threading.Thread | None = None) -> list[bytes]:
    for part in range(PARTS):
        keys = [f"{name}:{part}:{i}" for i in range(EACH)]
        sock.sendall("".join(f"*2\r\n$4\r\nINCR\r\n${len(k)}\r\n{k}\r\n" for k in keys).encode())
        time.sleep(0.04)
        if midway and part == 5:
            midway.start()
        time.sleep(0.01)
    with sock.makefile("rb") as file:
        replies = [file.readline() for _ in range(PARTS * EACH)]
    if not replies[-1]:
        raise ConnectionError("closed")
    return replies


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    node, twice = nodes[2], []
    need(20, "the mesh did not start", lambda: node.do("SET", "ready", 1) == "OK")
    for turn in range(4):
        time.sleep(2)
        sock = socket.create_connection(("127.0.0.1", node.port), 6)
        pipeline(sock, f"first{turn}")
        if control:
            sock.close()
            sock = socket.create_connection(("127.0.0.1", node.port), 6)
        stop = threading.Thread(target=node.stop, args=(SIGNAL,))
        try:
            pipeline(sock, f"second{turn}", stop)
            raise SetupError("the stop did not cut the pipeline")
        except OSError:
            sock.close()
        stop.join()
        node.start()
        need(20, "the node did not come back", lambda: node.do("SET", "ready", 1) == "OK")
        with socket.create_connection(("127.0.0.1", node.port), 6) as again:
            twice.append(pipeline(again, f"second{turn}").count(b":2\r\n"))
    return any(twice), f"increments that counted twice, in each of four restarts: {twice}"


main(test)
