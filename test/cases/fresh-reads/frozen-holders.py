#!/usr/bin/env python3
"""With no link cut, reads miss a saved write for as long as the nodes that hold it are frozen.

Host and standby freeze while the write still waits for a thin link. In the control they freeze once it has crossed.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, conclude, now, sleep, until
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        writer, reader, pids = mesh.client("a-0"), mesh.client("b-0"), mesh.pids()
        writer.insist("SET", "beds", "12")
        sleep(3)
        mesh.bulk("a-0", 160)
        writer.insist("SET", "beds", "9")
        saved, old = now(), 0
        if CONTROL:
            until("write at b", lambda: reader("GET", "beds") == "9")
        for node in "a-0", "a-1":
            os.kill(pids[node], signal.SIGSTOP)
        while (asked := now()) < saved + 12:
            old = asked - saved if reader("GET", "beds") == "12" else old
            sleep(0.05)
        return old > 2, f"b-0 served the old value until {old:.1f} s after the write was saved (limit 2)"


if __name__ == "__main__":
    conclude(test)
