#!/usr/bin/env python3
"""A slow HTTP watcher gets each key's latest value, or is told that it is behind.

Twenty keys of 1 KB are each set 20 times a second. The watcher takes 100 KB a second, and its own socket holds only 32 KB. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control reads ATOLL.WATCH in the same way)
"""

import re
import socket
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m, socket.socket() as watch:
        host, port = m.nodes["a-2"]["resp" if control else "http"].rsplit(":", 1)
        watch.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        watch.settimeout(10)
        watch.connect((host, int(port)))
        watch.sendall(encode("ATOLL.WATCH", "p:") if control else b"GET /v1/watch?prefix=p: HTTP/1.1\r\nHost: localhost\r\n\r\n")
        writer, ages, end = m.conn("a-0"), [], time.monotonic() + 30
        while time.monotonic() < end:
            writer.pipeline([("SET", f"p:{i}", f"T{time.monotonic():.3f}" + "x" * 1000) for i in range(20)])
            data = watch.recv(5000)
            if not data or b"STALE" in data:
                return False, "the watcher was told that it is behind"
            ages += [time.monotonic() - float(at) for at in re.findall(rb"T(\d+\.\d{3})x", data)]
            time.sleep(0.045)
        if not ages:
            raise SetupError("no value came")
        return max(ages) > 3, f"the watch gave values that had been replaced for up to {max(ages):.1f} s, and never said so"


run(main)
