#!/usr/bin/env python3
"""Fast publishers do not stop other apps' writes when many patterns are subscribed to.

Promises: B12, A10, A12.
Trigger: plain use. 2,000 connections to the host have five patterns each, such as team:17:3:*. Four publishers on another
node send pipelines of 1,000 messages, each for one subscriber. The control subscribes to the same channels by name.
Cause: Server.Deliver (internal/api/server/audience.go) tries every pattern on every message, on the node's loop. Nothing
bounds that work in one turn, or slows the publishers for it.
Suggested fix: index patterns by their fixed prefix, and deliver from a bounded queue away from the loop.
Showed: the host changed in 3 of 3 runs of this load. Writes stopped for 7.5 s in two, and 2.4 s in one.
"""

from lib.load import Crowd, Pinned, Small, verdict
from lib.byhand import judge
from lib.case import sleep


def test(world, control):
    mesh = Pinned(world)
    verb, end = ("SUBSCRIBE", "x") if control else ("PSUBSCRIBE", "*")
    Crowd(mesh, "a", 2000, lambda i: [(verb, *[f"team:{i}:{j}:{end}" for j in range(5)])])
    sleep(2)
    apps = [Small(mesh, node) for node in "acd"]
    Crowd(mesh, "b", 4, again=[("PUBLISH", f"team:{i}:1:x", "hi") for i in range(1000)])
    sleep(12)
    return verdict(apps)


if __name__ == "__main__":
    judge(test)
