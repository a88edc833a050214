#!/usr/bin/env python3
"""A resend must not count twice because one of its packets comes late. The manual says that the node waits 0.45 s for the rest.

An app pipelines 200 INCRs (6 KB), times out after 3 s while its node is paused, closes and resends.
All but the first 1,448 bytes of the resend come 0.3 s later, as after one TCP retransmission.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control they come 0.1 s later)
"""

import os
import signal
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan) as m:
        keys, pid = [f"meals:{i}" for i in range(200)], m.pids()["a-2"]
        pipeline = b"".join(encode("INCR", key) for key in keys)
        c = m.conn("a-2")
        m.fault(do="disk", node="a-0", sync="300ms", **{"for": "500ms"})  # so that the pause surely finds them in flight
        c.sock.sendall(pipeline)
        time.sleep(0.1)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        c.close()
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        if m.ask("a-0", "GET", keys[0]) != "1":
            raise SetupError("the first attempt was not saved")
        c = m.conn("a-2")
        c.sock.sendall(pipeline[:1448])
        time.sleep(0.1 if control else 0.3)
        c.sock.sendall(pipeline[1448:])
        replies = [c.reply() for _ in keys]
        twice = m.ask("a-0", "MGET", *keys).count("2")
        return twice > 0, f"{twice} of {len(keys)} increments counted twice; the first reply was {replies[0]!r}"


run(main)
