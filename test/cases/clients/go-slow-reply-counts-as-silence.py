#!/usr/bin/env python3
"""The Go client counts a node as lost only after ReplyTimeout of *silence* (Options), and needs only a round trip under 1.7 s (docs/clients.md).

Trigger: plain use over weak Wi-Fi. The app has 1 Mbit/s from its node, and reads a hash of 500 kB. Bytes come all the time, but the client
drops the connection after 3 s, asks again, and ends with ErrUnreachable after 15 s. The read can never succeed.
Cause: client/conn.go, greet gives ReplyTimeout to redigo, which sets one deadline for a whole reply. Fix: renew it at each read of the socket.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's hash has 250 kB). It needs Go.
"""

import socket
import threading
from contextlib import suppress

from _gocalls import App
from lib.byhand import World, judge
from lib.case import sleep


def copy(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(5000):
            sleep(len(data) / 125_000)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair, daemon=True).start()


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--beacons=false")
    fields = 250 if control else 500
    for n in range(fields):
        a.ask("HSET", "ward", n, "x" * 1000)
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(listener, a.resp), daemon=True).start()
    app = App(world, "fields", "%s:%d" % listener.getsockname())
    app.begin()
    result = app.line("result")
    return result != f"result {fields} <nil>", f"reading {fields} fields of 1 kB at 1 Mbit/s: {result}"


judge(main)
