#!/usr/bin/env python3
"""A light publisher is not slowed for another site's link (O83, B16).

Trigger: no fault. Site b publishes more on one channel than the satellite link to its subscriber at site c can carry.
Small messages on another channel, from b to a over a fast link, then arrive many seconds late.
Cause: awaitsPeer in island/pubsub counted only a link's unsent bytes. On a long link most are in the air, so c passed for a busy node.
It showed in every run. Release 0.4.0 does not have it.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the link is as full, but short)
"""

import os
from contextlib import suppress
from threading import Thread

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    links = [radio("ab", rtt=4, mbit=200), radio("ac", rtt=40 if CONTROL else 600, mbit=2)]
    with Sites([site("a", 64, 32), site("b", 8, 8), site("c", 8, 8)], links) as mesh:
        far, near, bulk, light = (mesh.client(node) for node in ("c-1", "a-1", "b-1", "b-0"))
        far("SUBSCRIBE", "news")
        near("SUBSCRIBE", "alerts")
        sleep(3)
        end, sent, heard = now() + 12, {}, {}

        def publish() -> None:
            with suppress(OSError):
                while (began := now()) < end:
                    bulk.pipeline([("PUBLISH", "news", os.urandom(1000)) for _ in range(10)])
                    sleep(max(0, began + 0.02 - now()))

        def drain() -> None:
            with suppress(OSError):
                while far.sock.recv(1 << 16):
                    pass

        def hear() -> None:
            with suppress(OSError):
                while text := near.reply()[2]:
                    heard[text] = now()

        for work in publish, drain, hear:
            Thread(target=work, daemon=True).start()
        while (began := now()) < end:
            if light("PUBLISH", "alerts", began) == 1:
                sent[str(began)] = began
            sleep(0.1)
        sleep(1)
        if not sent:
            raise SetupError("no alert was confirmed")
        longest = max(heard.get(text, now()) - at for text, at in sent.items())
        return longest > 2, f"of {len(sent)} confirmed alerts, {len(heard)} came, and the slowest took at least {longest:.1f} s"


conclude(test)
