#!/usr/bin/env python3
"""A client that closes only its sending side must get its replies, also through a stock TCP proxy.

The proxy moves bytes with splice(2), as Go's io.Copy does (docker-proxy, Traefik). Twenty clients each send one INCR, close their side and read.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the clients keep their side open until they have the reply)
"""

import contextlib
import os
import socket
import threading

from lib.case import need
from lib.disk import Mesh, main


def relay(source: socket.socket, sink: socket.socket) -> None:
    out, into = os.pipe()
    with contextlib.suppress(OSError):
        while left := os.splice(source.fileno(), into, 1 << 16):
            while left:
                left -= os.splice(out, sink.fileno(), left)
        sink.shutdown(socket.SHUT_WR)


def proxy(listener: socket.socket, port: int) -> None:
    while True:
        app, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (app, node), (node, app):
            threading.Thread(target=relay, args=ends, daemon=True).start()


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    nodes = [mesh.add(name, ram) for name, ram in zip("ab", (16, 12))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    need(20, "the mesh did not start", lambda: nodes[1].do("SET", "ready", 1) == "OK")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=proxy, args=(listener, nodes[1].port), daemon=True).start()
    replies = []
    for i in range(20):
        with socket.create_connection(listener.getsockname(), 3) as app:
            app.sendall(b"INCR n%d\r\n" % i)
            if not control:
                app.shutdown(socket.SHUT_WR)
            try:
                replies.append(app.recv(100))
            except TimeoutError:
                replies.append(b"")
    saved = nodes[1].do("EXISTS", *(f"n{i}" for i in range(20)))
    return b"" in replies, f"{replies.count(b'')} of 20 clients got no reply, and {saved} increments were saved"


main(test)
