#!/usr/bin/env python3
"""A break of under 2 s never makes a read older.

Two sites of two, 20 ms apart by radio. The radio fails, and 1 s later a satellite with a round trip of 600 ms
takes over. An app at the camp writes throughout. Reads at hq must show each write that was saved over 2 s
before, or be refused. With --control the radio itself comes back after the same break.
"""

import threading
import time

from lib.case import SetupError
from lib.relayed import run_threaded
from lib.resp import Refusal

NODES = {"hq0": ["hq", 16], "hq1": ["hq", 14], "camp0": ["camp", 8], "camp1": ["camp", 6]}
BREAK, ROUND_TRIP = 1, 0.6


def use_path(mesh, round_trip):
    mesh.delay = lambda a, b: 0 if NODES[a][0] == NODES[b][0] else round_trip / 2


def one_break(mesh, round_trip, name):
    """Returns the ages of the writes that reads missed, and how many reads were served."""
    use_path(mesh, 0.02)
    time.sleep(9)
    mesh.settle()
    saved, missed, served, end = [], [], [], time.monotonic() + 8

    def write(key):
        if mesh.ask("camp0", "SET", key, 1) == "OK":
            saved.append((time.monotonic(), key))

    def keep_writing():
        writes = []
        while time.monotonic() < end - 2:
            writes.append(threading.Thread(target=write, args=(f"{name}:{len(writes)}",)))
            writes[-1].start()
            time.sleep(0.05)
        for w in writes:
            w.join()

    def keep_reading():
        while (began := time.monotonic()) < end:
            if due := [write for write in saved if write[0] < began - 2]:
                values = mesh.ask("hq0", "MGET", *[key for _, key in due])
                if not isinstance(values, Refusal):
                    served.append(began)
                    if None in values:
                        missed.append(began - due[values.index(None)][0])
            time.sleep(0.02)

    apps = [threading.Thread(target=job) for job in (keep_writing, keep_reading)]
    for app in apps:
        app.start()
    time.sleep(0.5)
    began = time.monotonic()
    mesh.split(["camp0", "camp1"])
    time.sleep(BREAK)
    use_path(mesh, round_trip)
    mesh.split()
    late = time.monotonic() - began > 1.9
    for app in apps:
        app.join()
    if late or not served:
        raise SetupError("the break was too long, or no read was served")
    return missed, len(served)


def test(mesh, control):
    mesh.up()
    rounds = [one_break(mesh, 0.02 if control else ROUND_TRIP, name) for name in range(3)]
    missed = [age for ages, _ in rounds for age in ages]
    return bool(missed), (
        f"in {sum(bool(ages) for ages, _ in rounds)} of {len(rounds)} breaks of {BREAK} s, {len(missed)} of "
        f"{sum(n for _, n in rounds)} reads missed a write saved over 2 s before (at most {max(missed, default=0):.1f} s)."
    )


run_threaded(NODES, test)
