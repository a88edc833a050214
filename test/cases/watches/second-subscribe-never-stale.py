#!/usr/bin/env python3
"""A subscription on a node that is cut off gets `stale` (watching.md).

A node is alone. A client pipelines SUBSCRIBE __keyevent@0__:set and SUBSCRIBE __atoll__:status, as watching.md says
that it must. Another, which has one key's channel, adds a second key's.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control subscribes before the node is cut off)
"""

import time

from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def drain(conn):
    conn.sock.settimeout(0.5)
    replies = []
    try:
        while True:
            replies.append(conn.reply())
    except OSError:
        return replies


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:

        def cut_off():
            m.fault(do="split", sides=[["a-2"], ["rest"]])
            time.sleep(4)

        if not control:
            cut_off()
        events, keys = m.conn("a-2"), m.conn("a-2")
        events.sock.sendall(encode("SUBSCRIBE", "__keyevent@0__:set") + encode("SUBSCRIBE", "__atoll__:status"))
        keys.sock.sendall(encode("SUBSCRIBE", "__keyspace@0__:north"))
        time.sleep(0.5)
        keys.sock.sendall(encode("SUBSCRIBE", "__keyspace@0__:south"))
        if control:
            cut_off()
        m.ask("a-0", "SET", "south", 1)
        time.sleep(6)
        got = drain(events) + drain(keys)
        print(got, m.ask("a-2", "GET", "south"))
        untold = [c for c in ("__atoll__:status", "__keyspace@0__:south") if ["message", c, "stale"] not in got]
        return bool(untold), f"channels that got no `stale` in 6 s on a lone node: {untold}"


run(main)
