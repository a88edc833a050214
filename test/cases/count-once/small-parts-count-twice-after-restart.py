#!/usr/bin/env python3
"""A pipeline that goes out in small parts, and is resent after its node's restart, must count no increment twice.

A kill cuts it after two parts of three. Each part has one increment; in the control each has 40, which is over 512 bytes.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, conclude, sleep, until
from lib.resp import encode
from lib.up import Sites, site

EACH = 40 if CONTROL else 1


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16)]) as mesh:
        keys = [f"beds:{i}" for i in range(3 * EACH)]
        parts = [b"".join(encode("INCR", key) for key in keys[i : i + EACH]) for i in range(0, len(keys), EACH)]
        mesh.client("a-2").insist("INCR", "cots")
        client, host, pid = mesh.client("a-2"), mesh.client("a-0"), mesh.pids()["a-2"]
        for part in parts[:2]:
            client.sock.sendall(part)
            sleep(0.1)
        os.kill(pid, signal.SIGSTOP)  # the kill takes a moment to come
        mesh.fault("kill", node="a-2")
        until("first part at the host", lambda: host("GET", keys[0]) == "1", 5)
        mesh.fault("start", node="a-2")
        mesh.agree()
        mesh.client("a-2").insist("INCR", "cots")
        again = mesh.client("a-2")
        again.sock.sendall(b"".join(parts))
        for _ in keys:
            again.reply()
        sleep(2)
        twice = host.insist("MGET", *keys).count("2")
        return twice > 0, f"{twice} of {len(keys)} increments counted twice"


if __name__ == "__main__":
    conclude(test)
