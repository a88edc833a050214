#!/usr/bin/env python3
"""One call of go-redis at its defaults must not count twice on a node that keeps running.

Twelve callers pipeline SET and INCR on new keys. They behave as go-redis 9.1 does: up to three more attempts, on a new
connection after 3 s with no reply, and on the same one if the first reply starts with "TRYAGAIN ".
Their node is paused for 3.3 s, three times.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the pipeline is INCR and then SET)
"""

import os
import random
import signal
import threading
import time

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=2, ram_gib=[8, 4], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="60ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        stop, resent = threading.Event(), {}

        def caller(i):
            c, n = None, 0
            while not stop.is_set():
                n += 1
                key, story = f"n:{i}:{n}", []
                commands = [("SET", key + ":note", "x"), ("INCR", key)][:: -1 if control else 1]
                for attempt in range(4):
                    time.sleep(attempt and 0.008 + random.random() * 0.008 * 2**attempt)
                    try:
                        if c is None:
                            c = m.conn("far-1", 3)
                            c("HELLO", 3)
                        story.append(c.pipeline(commands))
                        if not (isinstance(first := story[-1][0], Refusal) and first.startswith("TRYAGAIN ")):
                            break
                    except OSError:
                        story.append("timeout")
                        if c:
                            c.close()
                        c = None
                if "timeout" in story:
                    resent[key] = story
                time.sleep(0.005 + i / 2000)

        threads = [threading.Thread(target=caller, args=(i,), daemon=True) for i in range(12)]
        for t in threads:
            t.start()
        pid = m.pids()["far-1"]
        for _ in range(3):
            time.sleep(4)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(3.3)
            os.kill(pid, signal.SIGCONT)
        time.sleep(4)
        stop.set()
        for t in threads:
            t.join(10)
        totals = m.ask("hq-0", "MGET", *resent)
        if isinstance(totals, Refusal):
            raise SetupError(f"no totals: {totals}")
        twice = [key for key, total in zip(resent, totals) if int(total or 0) > 1]
        for key in twice[:2]:
            print(key, resent[key])
        return bool(twice), f"{len(twice)} of {len(resent)} resent calls counted twice"


run(main)
