#!/usr/bin/env python3
"""With no fault, a TLS client that closes its sending side after a write gets TRYAGAIN, if it was idle for 50 ms before.

In the control it sends as soon as the handshake is over.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import socket
import ssl
import subprocess
import sys

from lib.byhand import World
from lib.case import CONTROL, conclude, sleep
from lib.resp import encode


def test():
    with World(sys.argv[1], http=True) as world:
        cert, key = world.dir + "/cert.pem", world.dir + "/key.pem"
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost".split()
        subprocess.run([*make, "-keyout", key, "-out", cert], capture_output=True)
        *_, node = world.mesh("abc")
        node.stop()
        node.start("--tls-cert", cert, "--tls-key", key)
        sleep(6)
        context, replies = ssl.create_default_context(cafile=cert), []
        for _ in range(20):
            with context.wrap_socket(socket.create_connection(("127.0.0.1", node.resp), 5), server_hostname="localhost") as app:
                app.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sleep(0 if CONTROL else 0.05)
                app.sendall(encode("SET", "beds", "12"))
                socket.socket.shutdown(app, socket.SHUT_WR)
                replies.append(app.recv(999).decode().strip())
        refused = [reply for reply in replies if reply != "+OK"]
        return len(refused) > 2, f"{len(refused)} of 20 writes were refused: {set(refused)}"


if __name__ == "__main__":
    conclude(test)
