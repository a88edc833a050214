#!/usr/bin/env python3
"""A held-up pipeline's first write is refused, and that refusal lets its second replace the session's later saved write.

A proxy holds SET, GET, SET for 1 s. In the control it holds the two SETs with no GET between them.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import socket
import threading
from contextlib import suppress

from lib.case import CONTROL, conclude, sleep
from lib.resp import encode
from lib.up import Client, Sites, site


def test():
    with Sites([site("a", 64, 32, 16, 8)]) as mesh:
        listener, slow = socket.create_server(("127.0.0.1", 0)), threading.Event()

        def pump(source, sink, delays):
            with suppress(OSError):
                while data := source.recv(65536):
                    sleep(1 if delays and slow.is_set() else 0)
                    sink.sendall(data)

        first = Client(f"127.0.0.1:{listener.getsockname()[1]}")
        app, node = listener.accept()[0], mesh.client("a-2").sock
        for way in (app, node, True), (node, app, False):
            threading.Thread(target=pump, args=way, daemon=True).start()
        first.insist("SET", "beds", "14")
        token = first.insist("ATOLL.SESSION")
        slow.set()
        first.sock.sendall(encode("SET", "beds", "13") + (b"" if CONTROL else encode("GET", "beds")) + encode("SET", "beds", "12"))
        sleep(0.3)  # The client's timeout.
        first.sock.shutdown(socket.SHUT_RDWR)
        second = mesh.client("a-3")
        second.insist("ATOLL.SESSION", token)
        second.insist("SET", "beds", "11")
        before = second.insist("GET", "beds")
        sleep(3)
        after = second.insist("GET", "beds")
        return after != "11", f"the session saved 11 last, read {before}, then read {after}; history {second.insist('ATOLL.CONFLICTS', 'beds')}"


if __name__ == "__main__":
    conclude(test)
