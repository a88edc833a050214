#!/usr/bin/env python3
"""One fast writer does not stop a node on which many subscribe to its key.

Promises: B12, A10, A12.
Trigger: plain use. 5,000 connections to the host subscribe to one key's events, and read all that they get. One writer on
another node sends pipelines of 1,000 SETs of it. In the control only one of them subscribes to that key.
Cause: the hub woke every subscriber on a goroutine of its own, and the node's loop waited behind them.
Showed: the host changed in one run of one, on three cores.
"""

from lib.load import Crowd, Pinned, Small, verdict
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Pinned(world)
    Crowd(mesh, "a", 5000, lambda i: [("SUBSCRIBE", "__keyspace@0__:" + ("quiet" if control and i else "beds"))])
    sleep(2)
    apps = [Small(mesh, node) for node in "ac"]
    Crowd(mesh, "b", 1, again=[("SET", "beds", 12)] * 1000)
    sleep(12)
    return verdict(apps)


if __name__ == "__main__":
    judge(test)
