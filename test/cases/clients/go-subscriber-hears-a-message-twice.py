#!/usr/bin/env python3
"""A message reaches a subscriber at most once, in its publisher's order (A87), and a Go Client moves when its node fails (A89).

Trigger: an ordinary fault. The app's node stops, and its next is behind a link of 1 Mbit/s. Another app there has the same channel.
Cause: the question that confirms a subscription overtakes the messages that wait for a link (link.Write before link.Backlog).
So the second node gives the new subscription messages from before it, which the first had delivered. Release 0.4.0 has it too.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control stops no node). It needs Go.
"""

import os
import signal
from types import SimpleNamespace

from _gocalls import App
from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", rtt=40, mbit=1)]) as mesh:
        app = App(SimpleNamespace(dir=mesh.dir, others=[]), "subscribe", mesh.nodes["a-2"]["resp"], mesh.nodes["b-0"]["resp"])
        try:
            app.begin()
            app.line("message true")
            other, publisher, node = mesh.client("b-0"), mesh.client("a-0"), mesh.pids()["a-2"]
            other("SUBSCRIBE", "alerts")
            sleep(2)
            for i in range(200):
                publisher("PUBLISH", "alerts", f"{i} {os.urandom(2000).hex()}")
                if i == 150 and not CONTROL:
                    os.kill(node, signal.SIGKILL)
                sleep(0.01)
            sleep(5)
        finally:
            app.process.kill()
        heard = [int(line.split()[2]) for line in app.said("message false")]
        return heard != sorted(set(heard)), f"of {len(heard)} messages, {len(heard) - len(set(heard))} were repeats"


conclude(test)
