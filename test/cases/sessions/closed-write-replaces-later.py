#!/usr/bin/env python3
"""A closed connection's unstarted write is dropped, so a pool to one node reads its own last write.

An app has a pool of two connections to one node, and a timeout of 0.5 s. The node is paused. The app sends SET k old,
times out, and closes that connection (every other time with SO_LINGER 0, as retries.md asks). It sends SET k new on
the other. The node wakes 0.1 s later, and says OK.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has a timeout of 3 s)
"""

import os
import signal
import socket
import struct
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        pid, saved, wrong = m.pids()["a-2"], 0, 0
        for n in range(6):
            first, second, key = m.conn("a-2"), m.conn("a-2"), f"beds:{n}"
            first("PING"), second("PING")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.03)
            first.sock.sendall(encode("SET", key, "old"))
            time.sleep(3 if control else 0.5)
            if n % 2:
                first.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            first.close()
            second.sock.sendall(encode("SET", key, "new"))
            time.sleep(0.1)
            os.kill(pid, signal.SIGCONT)
            answer = second.reply()
            for _ in range(30):
                if answer != "OK":
                    time.sleep(0.1)
                    answer = second("SET", key, "new")
            time.sleep(2.5)
            saved += answer == "OK"
            value = second("GET", key)
            wrong += answer == "OK" and value == "old"
            print(f"{'reset' if n % 2 else 'closed'}: {answer}, then {value}")
            second.close()
        if not saved:
            raise SetupError("no write was saved")
        return wrong > 0, f"{wrong} of {saved} saved writes were replaced by the earlier write of a closed connection"


run(main)
