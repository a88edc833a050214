#!/usr/bin/env python3
"""Under TLS, an increment whose connection is closed before its reply must not count twice when it is resent to that node.

The other two nodes pause for 0.3 s. After 0.1 s the app's end sends TLS's closing alert and closes, as Go's and Node's TLS do.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it closes with no alert)
"""

import contextlib
import signal
import socket
import ssl
import subprocess
import time

from lib.byhand import World
from lib.case import run
from lib.resp import encode


def main(binary: str, control: bool) -> tuple[bool, str]:
    with World(binary, http=True) as world:
        cert, key = world.dir + "/cert.pem", world.dir + "/key.pem"
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost".split()
        subprocess.run([*make, "-keyout", key, "-out", cert], capture_output=True, check=True)
        *others, node = world.mesh("abc")
        node.stop()
        node.start("--tls-cert", cert, "--tls-key", key)
        time.sleep(6)
        context = ssl.create_default_context(cafile=cert)

        def connect() -> ssl.SSLSocket:
            app = context.wrap_socket(socket.create_connection(("127.0.0.1", node.resp), 5), server_hostname="localhost")
            app.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            app.sendall(encode("CLIENT", "SETINFO", "LIB-NAME", "go-redis"))
            app.recv(99)
            return app

        totals = []
        for name in "abcde":
            app = connect()
            for other in others:
                other.process.send_signal(signal.SIGSTOP)
            app.sendall(encode("INCR", name))
            time.sleep(0.1)
            if not control:
                app.setblocking(False)
                with contextlib.suppress(ssl.SSLWantReadError):
                    app.unwrap()
            app.close()
            time.sleep(0.2)
            for other in others:
                other.process.send_signal(signal.SIGCONT)
            time.sleep(0.3)
            with connect() as again:
                again.sendall(encode("INCR", name))
                again.recv(999)
            time.sleep(1)
            totals.append(others[0].ask("GET", name))
        return "2" in totals, f"one increment of each key gave {totals}"


run(main)
