#!/usr/bin/env python3
"""Past a limit a client gets ERR, and the node goes on (A53; docs/commands.md: 10,000 connections).

Trigger: plain use with --tls-cert and --tls-key. One connection more than --max-connections reaches the Redis port. It needs
no password and no handshake. The node panics and exits, and so does each node that the same crowd of clients moves to.
Cause: internal/api/server/server.go, Server.admit writes "-ERR max number of clients" to the accepted net.Conn. Under TLS
that is a *tunnel whose sock is nil until newSocket, so tunnel.Write (tls.go) dereferences nil.
Fix: close a tunnel without writing, or refuse it after its handshake.
It showed in every run, also at the default limit (--default-limit, which needs over 10,000 open files).
Usage: python3 FILE ATOLL_BINARY [--control] [--default-limit]    (the control stays below the limit). It needs openssl.
"""

import resource
import socket
import ssl
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from lib.byhand import World, judge
from lib.case import eventually, sleep, within
from lib.resp import encode


def main(world: World, control: bool) -> tuple[bool, str]:
    cert, key = f"{world.dir}/cert.pem", f"{world.dir}/key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-keyout", key, "-out", cert], check=True, capture_output=True)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    limit, flags = (10000, []) if "--default-limit" in sys.argv else (100, ["--max-connections", "100"])
    nodes = world.mesh("ab", "--tls-cert", cert, "--tls-key", key, "--beacons=false", *flags, start=False)
    for node in nodes:
        node.start()
    a, context = nodes[0], ssl.create_default_context(cafile=cert)

    def saves() -> bool:
        with suppress(OSError), context.wrap_socket(socket.create_connection(("127.0.0.1", a.resp), 5), server_hostname="127.0.0.1") as s:
            s.sendall(encode("SET", "beds", 12))
            return s.recv(100) == b"+OK\r\n"
        return False

    eventually("a first write", saves)
    crowd: list[socket.socket] = []
    with suppress(ConnectionError):
        for _ in range(limit - 5 if control else limit + 1):
            crowd.append(socket.create_connection(("127.0.0.1", a.resp), 5))
    sleep(1)
    for s in crowd:
        s.close()
    serves = within(5, saves)
    panic = [line for line in Path(a.dir + ".log").read_text().splitlines() if line.startswith("panic") or "tunnel).Write" in line]
    code = a.process and a.process.poll()
    return not serves, f"after {len(crowd)} connections with a limit of {limit}: serves={serves}, exit code {code} {panic}"


judge(main)
