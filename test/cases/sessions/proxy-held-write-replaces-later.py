#!/usr/bin/env python3
"""A plain SET that a proxy holds until its app has given up must not replace the app's next saved write.

The app is a pool with no token, and uses one node. The proxy stays connected to the node, so the app's close never arrives.
Usage: FILE ATOLL [--control]. In the control the proxy passes the write on at once, and only its reply is lost.
"""

import os
import socket
import time

from lib.case import CONTROL, SetupError, conclude
from lib.up import Client, Sites, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 8)]) as mesh, socket.create_server(("127.0.0.1", 0)) as proxy:
        onward = mesh.client("a-2")
        onward.insist("SET", "beds", "13")
        app = Client(f"127.0.0.1:{proxy.getsockname()[1]}")
        app.send(["SET", "beds", "12"])
        held = proxy.accept()[0].recv(4096)
        if CONTROL:
            onward.sock.sendall(held)
        time.sleep(3)
        app.sock.shutdown(socket.SHUT_RDWR)

        app = mesh.client(os.environ.get("NEXT_NODE", "a-2"))
        app.insist("SET", "beds", "11")
        if app.insist("GET", "beds") != "11":
            raise SetupError("the second write was not saved")
        if not CONTROL:
            onward.sock.sendall(held)
        time.sleep(2)
        value, history = app.insist("GET", "beds"), app.insist("ATOLL.CONFLICTS", "beds")
        return value != "11", f"the app saved 11 last; the key then holds {value}, with the history {history}"


conclude(test)
