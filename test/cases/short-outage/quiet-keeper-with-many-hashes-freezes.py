#!/usr/bin/env python3
"""A quiet mesh with 1.5 million small hashes, and no fault, saves every write.

Promises: B12 (no refusals without a cause), A10, B20 (2 million keys).
Trigger: plain use, such as the calm after an import. Each keeper freezes for 2 to 3.4 s about 12 s after a load, and then twice
every two minutes. Its links drop, an epoch is called, and apps get UNCERTAIN and "this node is alone". The cores are idle.
The control has as many strings. It takes 60 to 100 s, and 3 GB.
Cause, from a stack in the freeze: a quiet node runs on one thread. A collection (Go's of every 2 minutes, or the sweeper's
FreeOSMemory) makes it look busy, so tuner.step (internal/node/threads.go:74) calls runtime.GOMAXPROCS on the loop. That waits
in stopTheWorldGC for the whole collection, which is long since collections are full of pointers.
Fix: call GOMAXPROCS off the loop, and raise the threads before a sweep.
"""

from lib.byhand import World, judge, settle
from lib.case import now, sleep
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, _ = world.mesh("ab")
    app = Conn(a.resp, 20)
    for first in range(0, 1_500_000, 2000):
        app.pipeline([("SET", f"p:{i}", 1) if control else ("HSET", f"p:{i}", "beds", 1) for i in range(first, first + 2000)])
    sleep(2)
    settle(nodes)
    began = now()
    while (sent := now()) < began + 45:
        reply = app("SET", "probe", 1)
        if (took := now() - sent) > 1.5 or reply != "OK":
            return True, f"{sent - began:.0f} s into the calm, a lone SET took {took:.1f} s and got {reply!r}"
        sleep(0.1)
    return False, "every SET of 45 quiet seconds was saved at once"


if __name__ == "__main__":
    judge(test)
