#!/usr/bin/env python3
"""A pipeline resent to the same node within 15 s, after a wait of over 0.6 s, counts no increment twice.

Two workers on one machine send pipelines that start with the same 20 GETs, and end with an INCR of their own counter.
The first one's write is held up by the standby's slow disk. It times out after 0.7 s, closes, and resends 50 ms later.
The second worker's pipeline comes in those 50 ms.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it comes after the resend)
"""

import time

from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="camp", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "camp"], kind="radio", rtt="40ms", mbit=50)],
    )
    with Mesh(binary, plan) as m:
        twice = 0
        for n in range(3):
            start = [("GET", f"settings:{n}:{i}") for i in range(20)]
            mine, other = start + [("INCR", f"beds:{n}:a")], start + [("INCR", f"beds:{n}:b")]
            first, resend, second = m.conn("hq-0"), m.conn("hq-0"), m.conn("hq-0")
            m.fault(**{"do": "disk", "node": "hq-1", "sync": "900ms", "for": "900ms"})
            first.sock.sendall(b"".join(encode(*c) for c in mine))
            time.sleep(0.7)
            got = first.sock.recv(1 << 16)
            first.close()
            for conn, commands in [(second, other), (resend, mine)][:: -1 if control else 1]:
                time.sleep(0.025)
                conn.sock.sendall(b"".join(encode(*c) for c in commands))
            answers = [[conn.reply() for _ in mine][-1] for conn in (resend, second)]
            time.sleep(4)
            totals = m.ask("hq-0", "MGET", f"beds:{n}:a", f"beds:{n}:b")
            print(f"first attempt: {got.count(b'$')} replies, INCR answered: {b':' in got}; resend, other: {answers}; totals {totals}")
            twice += totals[0] == "2" and b":" not in got
        return twice > 0, f"{twice} of 3 resent increments counted twice"


run(main)
