#!/usr/bin/env python3
"""One fast publisher does not stop a node that has many subscribers.

Promises: B12, A10, A12.
Trigger: plain use. 5,000 connections to the host subscribe to one channel, and read all that they get. One publisher on
another node sends pipelines of 1,000 short messages. In the control only one of them subscribes to that channel.
Cause: Server.Deliver (internal/api/server/audience.go) appends each message to every inbox on the node's loop, under a
lock that each subscriber also takes for each message. Nothing bounds that work in one turn, or slows the publisher for it.
Suggested fix: deliver from a bounded queue away from the loop, and let a subscriber take its whole inbox at once.
Showed: in 2 of 2 runs of this load, with 6 and 7 s.
"""

from lib.load import Crowd, Pinned, Small, verdict
from lib.byhand import judge
from lib.case import sleep


def test(world, control):
    mesh = Pinned(world)
    Crowd(mesh, "a", 5000, lambda i: [("SUBSCRIBE", "quiet" if control and i else "alerts")])
    sleep(2)
    apps = [Small(mesh, node) for node in "ac"]
    Crowd(mesh, "b", 1, again=[("PUBLISH", "alerts", "hi")] * 1000)
    sleep(12)
    return verdict(apps)


if __name__ == "__main__":
    judge(test)
