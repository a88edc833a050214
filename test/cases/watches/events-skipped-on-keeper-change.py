#!/usr/bin/env python3
"""A subscriber that keeps up gets an event for each write, or `stale` and then a catch-up.

A subscriber on a cache listens to __keyevent@0__:del and __atoll__:status. An app on the host deletes
one key after another and sets it again. The cache's keeper is killed.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control kills nothing)
"""

import threading
import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=5, ram_gib=[64, 32, 16, 4], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        need(30, "a-4 is not a cache", lambda: m.info("a-4")["atoll_role"] == "cache")
        listener, heard, deleted = m.conn("a-4", 60), [], []
        for channel in ("__keyevent@0__:del", "__atoll__:status"):
            listener("SUBSCRIBE", channel)

        def listen():
            try:
                while True:
                    heard.append(listener.reply()[2])
            except OSError:
                pass

        threading.Thread(target=listen, daemon=True).start()
        c, killed, start = m.conn("a-0"), control, time.monotonic()
        while (now := time.monotonic() - start) < 6:
            if now > 2 and not killed:
                m.fault(do="kill", node="a-2")  # the keeper that is neither host nor standby
                killed = True
            key = f"bed:{len(deleted)}"
            if [c("SET", key, "taken"), c("DEL", key), c("SET", key, "taken again")] != ["OK", 1, "OK"]:
                raise SetupError("a write was refused")
            deleted.append(key)
        time.sleep(5)
        missed = set(deleted) - set(heard)
        told = "stale" in heard
        return bool(missed) and not told, f"{len(missed)} of {len(deleted)} saved deletes gave no event, and stale was {'' if told else 'not '}sent"


run(main)
