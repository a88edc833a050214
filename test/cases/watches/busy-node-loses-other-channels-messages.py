#!/usr/bin/env python3
"""A message is lost only to a change of host or route, or a full link (A87). A node that is behind slows its publishers.

Trigger: heavy use, with no fault. 500 connections to c get a channel of 1 kB messages from b, by way of the host a. One more
subscriber on c has a quiet channel. It stays connected and misses messages that were confirmed, though the links are idle.
Cause: island/pubsub. While c is Busy it confirms nothing, so a's outbox fills and drops. Only a node's own publishers wait for its outboxes.
It showed in every run. Release 0.4.0 has it too.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control only one of the 500 has the busy channel)
"""

from contextlib import suppress
from threading import Thread
from types import SimpleNamespace

from lib.load import Crowd
from lib.byhand import World, judge
from lib.case import sleep, within
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc", "--beacons=false")
    crowd = Crowd(SimpleNamespace(conn=Conn), c.resp, 500, lambda i: [("SUBSCRIBE", "quiet" if control and i else "news")])
    subscriber, publisher, heard, confirmed = Conn(c.resp, 100), Conn(b.resp), [], 0
    subscriber("SUBSCRIBE", "alerts")

    def hear() -> None:
        with suppress(OSError):
            while True:
                heard.append(subscriber.reply()[2])

    Thread(target=hear, daemon=True).start()
    sleep(1)
    epoch = a.status()["epoch"]
    for i in range(200):
        confirmed += publisher.pipeline([("PUBLISH", "news", "x" * 1000)] * 100 + [("PUBLISH", "alerts", str(i).zfill(1000))])[-1] == 1
        sleep(0.02)
    ended = within(60, lambda: publisher("PUBLISH", "alerts", "end") and "end" in heard, every=1)
    count, steady = len(set(heard) - {"end"}), a.status()["epoch"] == epoch
    return ended and steady and count < confirmed, f"it heard {count} of {confirmed} confirmed alerts; the host stayed: {steady}; {crowd.closed} others were cut off"


judge(test)
