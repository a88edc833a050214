#!/usr/bin/env python3
"""A client that closes its sending side, as `nc -N` does, gets no replies if its first write fails on a key that its machine has just written.

The node sends the first byte of a success ahead, and then cannot send the error. The control keeps its sending side open.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import socket

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, site

TRIES = 20


def hears_both_replies(mesh: Sites, key: str) -> bool:
    script, other = mesh.conn("a-0"), mesh.client("a-0")
    sleep(0.02)
    other.insist("SET", key, "text")
    other.close()
    script.send(("INCR", key), ("SET", key + ":next", "1"))
    if not CONTROL:
        script.sock.shutdown(socket.SHUT_WR)
    try:
        script.reply()
        script.reply()
    except ConnectionError:
        return False
    finally:
        script.close()
    return True


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32)]) as mesh:
        cut = sum(not hears_both_replies(mesh, f"key{i}") for i in range(TRIES))
        return cut > 0, f"{cut} of {TRIES} clients lost their connection in place of an error and the next reply"


if __name__ == "__main__":
    conclude(test)
