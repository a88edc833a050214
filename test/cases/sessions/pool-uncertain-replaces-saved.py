#!/usr/bin/env python3
"""A pool to one node reads its own saved write, and does not lose it (clients.md: "A pool to one node is safe").

An app has two connections to one cache. The cache's keeper is paused. SET k old gets UNCERTAIN after about 0.3 s.
The app then sends SET k new on its other connection, gets OK, and reads it. The keeper wakes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control sends both writes on one connection)
"""

import os
import signal
import threading
import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=6, ram_gib=[64, 32, 16, 4], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        keeper, caches, tries, lock = m.pids()["a-2"], ["a-3", "a-4", "a-5"], [], threading.Lock()

        def app(cache, key, finished):
            first, second = m.conn(cache), m.conn(cache)
            start = time.monotonic()
            doubt = first("SET", key, "old")
            if doubt.startswith("UNCERTAIN"):
                waited, second = time.monotonic() - start, first if control else second
                if second("SET", key, "new") == "OK" and second("GET", key) == "new":
                    with lock:
                        tries.append((second, key, waited))
                finished.set()

        end, n = time.monotonic() + 35, 0
        while len(tries) < 3 and time.monotonic() < end:
            n, finished = n + 1, threading.Event()
            os.kill(keeper, signal.SIGSTOP)
            apps = [threading.Thread(target=app, args=(cache, f"beds:{cache}:{n}", finished)) for cache in caches]
            for a in apps:
                a.start()
            finished.wait(0.7)
            time.sleep(0.03)
            os.kill(keeper, signal.SIGCONT)
            for a in apps:
                a.join()
            time.sleep(2.5)
            need(20, "the mesh did not settle", m.settled)
        if not tries:
            raise SetupError("no write was uncertain")
        lost = 0
        for conn, key, waited in tries:
            value, history = conn("GET", key), conn("ATOLL.CONFLICTS", key)
            print(f"{key}: UNCERTAIN after {waited:.2f} s, then OK and 'new'; now {value!r}, on the host {m.ask('a-0', 'GET', key)!r}, history {history}")
            lost += value == "old"
        return lost > 0, f"{lost} of {len(tries)} saved writes were replaced by the same app's earlier write"


run(main)
