#!/usr/bin/env python3
"""A subscriber that keeps up gets an event for each write, also through a swap of transport.

Apps at hq set, delete and set again a row of new keys. A subscriber on a keeper at the camp listens for `del`.
The link between the sites is swapped, with a gap of 200 ms, at 2% loss. The epoch stays the same, so there is no merge.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has no swap)
"""

import threading
import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary, control):
    lan = dict(rtt="4ms", loss=0.02, mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=3, ram_gib=[64, 32, 16], lan=lan), dict(name="camp", nodes=3, ram_gib=[8], lan=lan)],
        links=[
            dict(name="radio", between=["hq", "camp"], kind="radio", rtt="40ms", loss=0.02, mbit=50),
            dict(name="tunnel", between=["hq", "camp"], kind="tunnel", rtt="80ms", loss=0.02, mbit=20, up=False),
        ],
    )
    with Mesh(binary, plan) as m:
        listener, told, status, saved, stop = m.conn("camp-0", 60), set(), [], [], threading.Event()
        listener.pipeline([("SUBSCRIBE", "__atoll__:status", "__keyevent@0__:del")])
        listener.reply()

        def listen():
            try:
                while True:
                    _, channel, text = listener.reply()
                    status.append(text) if channel == "__atoll__:status" else told.add(text)
            except OSError:
                pass

        def write(app):
            conn, n = m.conn("hq-0"), 0
            while not stop.is_set():
                key = f"job:{app}:{(n := n + 1)}"
                replies = [(conn(*command), time.sleep(0.03))[0] for command in (("SET", key, 1), ("DEL", key), ("SET", key, 2))]
                if replies == ["OK", 1, "OK"]:
                    saved.append(key)

        threading.Thread(target=listen, daemon=True).start()
        writers = [threading.Thread(target=write, args=(app,)) for app in range(16)]
        epoch = m.info("camp-0")["atoll_epoch"]
        for w in writers:
            w.start()
            time.sleep(0.006)
        try:
            for old, new in [("radio", "tunnel"), ("tunnel", "radio")] * 8:
                time.sleep(2)
                if not control:
                    m.fault(**{"do": "swap", "from": old, "to": new, "gap": "200ms"})
            time.sleep(2)
        finally:
            stop.set()
        for w in writers:
            w.join()
        time.sleep(2)
        if {m.info(n)["atoll_epoch"] for n in m.nodes} != {epoch} or m.info("camp-0")["atoll_role"] != "keeper" or not saved:
            raise SetupError("the epoch changed, or nothing was saved")
        missed = [key for key in saved if key not in told]
        return bool(missed) and not status, f"{len(missed)} of {len(saved)} saved deletes gave no event; status messages: {status}"


run(main)
