#!/usr/bin/env python3
"""A write that the network holds up must not replace its session's later one, however the session goes on.

An app has waited for its token's reply. A proxy holds its next write for 1 s, so it gives up after 0.3 s, and sets the key on another
node with that token: once over HTTP, and once on a connection that asks for ATOLL.SESSION IFLOST, as the Go client does.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control goes on with a plain connection and the token)
"""

import socket
import threading
import time
import urllib.request
from contextlib import suppress

from lib.case import SetupError, run
from lib.resp import Conn, encode
from lib.up import Mesh


def pump(source: socket.socket, sink: socket.socket, slow: threading.Event) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            time.sleep(1 if slow.is_set() else 0)
            sink.sendall(data)


def attempt(m: Mesh, key: str, way: str) -> str:
    listener, slow = socket.create_server(("127.0.0.1", 0)), threading.Event()
    first = Conn(f"127.0.0.1:{listener.getsockname()[1]}")
    app, node = listener.accept()[0], m.conn("a-2").sock
    for ends in (app, node, slow), (node, app, threading.Event()):
        threading.Thread(target=pump, args=ends, daemon=True).start()
    first("SET", key, 13)
    token = first("ATOLL.SESSION")
    slow.set()
    first.sock.sendall(encode("SET", key, 12))
    time.sleep(0.3)
    first.close()
    if way == "http":
        urllib.request.urlopen(urllib.request.Request(f"http://{m.nodes['a-1']['http']}/v1/keys/{key}", b"11", {"Atoll-Session": token}, method="PUT"))
    else:
        second = m.conn("a-1")
        second("ATOLL.SESSION", token)
        if way == "iflost":
            second("ATOLL.SESSION", "IFLOST")
        second("SET", key, 11)
    if m.ask("a-1", "GET", key) != "11":
        raise SetupError("the second write was not saved")
    time.sleep(2)
    return m.ask("a-1", "GET", key)


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        values = {way: attempt(m, way, "plain" if control else way) for way in ("http", "iflost")}
        return set(values.values()) != {"11"}, f"the session saved 11 last; the keys then hold {values}"


run(main)
