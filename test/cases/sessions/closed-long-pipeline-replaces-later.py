#!/usr/bin/env python3
"""A closed connection's pipeline of 260 kB runs after a pause, and replaces the app's later saved write.

The node is paused for 0.5 s. The app times out, closes, and writes on its pool's other connection. The control's pipeline has 26 kB.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os
import signal

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.resp import encode
from lib.up import Sites, site


def test():
    with Sites([site("a", 64, 32, 8)]) as mesh:
        pid, ends = mesh.pids()["a-2"], []
        rest = b"".join(encode("SET", f"team:{i}", "x" * 100) for i in range(200 if CONTROL else 2000))
        for n in range(5):
            first, second, key = mesh.client("a-2"), mesh.client("a-2"), f"beds:{n}"
            first("PING"), second.insist("SET", key, "first")
            os.kill(pid, signal.SIGSTOP)
            sleep(0.02)
            first.sock.sendall(encode("SET", key, "old") + rest)
            sleep(0.5)  # The client's timeout.
            first.file.close(), first.sock.close()
            second.send(["SET", key, "new"])
            sleep(0.02)
            os.kill(pid, signal.SIGCONT)
            saved = second.reply() == "OK"
            sleep(2)
            if saved:
                ends.append((second.insist("GET", key), second.insist("ATOLL.CONFLICTS", key)))
        if not ends:
            raise SetupError("no write was saved")
        return any(value != "new" for value, _ in ends), f"after SET new got OK, the values and histories are {ends}"


if __name__ == "__main__":
    conclude(test)
