#!/usr/bin/env python3
"""Islands find each other again, if one node can be reached at a known address.

Two sites of two. The camp is cut off, as when hq's radio breaks. A new node joins hq, with hq's nodes as its seeds,
and has the new radio: it alone can reach the camp, at the addresses that hq has always known.
The islands must merge. With --control the new node joins before the split.
"""

import time

from lib.relayed import run_threaded

NODES = {"hq0": ["hq", 8], "hq1": ["hq", 6], "camp0": ["camp", 4], "camp1": ["camp", 2], "radio": ["hq", 16]}
HQ, CAMP = ["hq0", "hq1"], ["camp0", "camp1"]


def test(mesh, control):
    def join():
        everyone = mesh.procs
        mesh.procs = {n: everyone[n] for n in HQ}  # its seeds
        try:
            mesh.start("radio")
        finally:
            mesh.procs = everyone | mesh.procs
        time.sleep(4)

    mesh.up(HQ + CAMP)
    if control:
        join()
    mesh.split(CAMP)
    time.sleep(4)
    if not control:
        join()
    mesh.settle(HQ + ["radio"])
    mesh.must("camp0", "SET", "beds", 35)
    mesh.cut = {pair for pair in mesh.cut if "radio" not in pair}
    began = time.monotonic()
    while (beds := mesh.ask("hq0", "GET", "beds")) != "35" and time.monotonic() < began + 45:
        time.sleep(0.2)
    hosts = sorted({mesh.info(n)["host"] for n in NODES})
    return beds != "35", f"{time.monotonic() - began:.1f} s after the path came up, hq reads {beds}, and the hosts are {hosts}."


run_threaded(NODES, test)
