#!/usr/bin/env python3
"""A wave of TLS clients must not unseat a host with two cores, and all of them get in.

3,000 clients with timeouts of 5 s connect together to a host with a 4,096-bit RSA key. Each tries again until it is in.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has an ECDSA key)
"""

import os
import resource
import selectors
import socket
import ssl
import subprocess
import time
from typing import Any

from lib.byhand import World, settle
from lib.case import SetupError, run
from lib.resp import encode

CLIENTS, TIMEOUT, PATIENCE = 3000, 5, 90


def wave(port: int, context: ssl.SSLContext) -> list[ssl.SSLSocket]:
    """Gives the connections that have had a reply. asyncio would take longer for them than the node does."""
    selector, admitted, end = selectors.DefaultSelector(), [], time.time() + PATIENCE

    def begin() -> None:
        plain = socket.create_connection(("127.0.0.1", port), PATIENCE)
        plain.setblocking(False)
        sock = context.wrap_socket(plain, server_hostname="localhost", do_handshake_on_connect=False)
        go_on(selector.register(sock, selectors.EVENT_READ, {"until": time.time() + TIMEOUT, "asked": False}))

    def begin_again(key: Any) -> None:
        selector.unregister(key.fileobj)
        key.fileobj.close()
        begin()

    def go_on(key: Any) -> None:
        try:
            if not key.data["asked"]:
                key.fileobj.do_handshake()
                key.data["asked"] = key.fileobj.send(encode("PING"))
            if key.fileobj.recv(99) != b"+PONG\r\n":
                raise ConnectionError
            admitted.append(selector.unregister(key.fileobj).fileobj)
        except ssl.SSLWantReadError:
            pass
        except OSError:
            key.data["until"] = 0

    for _ in range(CLIENTS):
        begin()
    while selector.get_map() and time.time() < end:
        for key, _ in selector.select(0):
            go_on(key)
        for key in [key for key in selector.get_map().values() if time.time() > key.data["until"]][:100]:
            begin_again(key)
        time.sleep(0.01)
    return admitted


def main(binary: str, control: bool) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with World(binary) as world:
        cert, key = world.dir + "/cert.pem", world.dir + "/key.pem"
        kind = "ec -pkeyopt ec_paramgen_curve:P-256" if control else "rsa:4096"
        make = f"openssl req -x509 -newkey {kind} -nodes -subj /CN=localhost".split()
        subprocess.run([*make, "-keyout", key, "-out", cert], capture_output=True, check=True)
        host, *others = world.mesh("abc")
        host.stop()
        settle(others)
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:2])
        host.start("--tls-cert", cert, "--tls-key", key)
        os.sched_setaffinity(0, cores[2:] or cores)
        end = time.time() + 60
        while others[0].status()["host"] != host.name:
            if time.time() > end:
                raise SetupError("the best node did not become the host")
            time.sleep(0.2)
        time.sleep(3)
        before, began = others[0].status()["epoch"], time.time()
        admitted = len(wave(host.resp, ssl.create_default_context(cafile=cert)))
        took, after = time.time() - began, others[0].status()["epoch"]
        return admitted < CLIENTS or after != before, f"{admitted} of {CLIENTS} were in after {took:.0f} s. The epoch went from {before} to {after}"


run(main)
