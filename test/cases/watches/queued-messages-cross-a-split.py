#!/usr/bin/env python3
"""A message never reaches the other side of a split, and a subscriber hears it at most once (A87, A88).

Trigger: sites a, b and c are in a row, and c is cut off. A burst from a waits for the thin radio to b, where another app listens.
The split heals meanwhile, and b passes the burst on to c. An app that has heard it at a and moved to c would hear it again.
Cause: island/pubsub/stamps.go skips a message only if its epoch has a lower number than the subscription's, which says nothing across a split.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the burst has reached b before the heal)
"""

import os
from contextlib import suppress

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.up import Sites, radio, site

BURST = 60


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8), site("c", 12, 4)], [radio("ab", rtt=100, mbit=1), radio("bc", rtt=4)]) as mesh:
        near, apart = mesh.client("b-1"), mesh.client("c-1")
        for listener in (near, apart):
            listener.insist("SUBSCRIBE", "alerts")
        mesh.split("c")
        mesh.agree("c-0", "c-1")
        sleep(5)
        if mesh.client("a-1").pipeline([("PUBLISH", "alerts", os.urandom(4000))] * BURST) != [1] * BURST:
            raise SetupError("the burst was not confirmed for one subscriber")
        for _ in range(BURST * CONTROL):
            near.reply()
        mesh.fault("heal")
        apart.sock.settimeout(5)
        heard = 0
        with suppress(TimeoutError):
            while apart.reply():
                heard += 1
        return heard > 0, f"the cut-off site heard {heard} of {BURST} messages that were confirmed during the split"


conclude(test)
