#!/usr/bin/env python3
"""A keeper knows that damage has taken records which it had shown, and serves the values from before them.

Promises: A16, A13 (on one node a key never goes back, also across a restart; a bad disk never makes a read older).
Trigger: keeper c is off while a and b save a write, which an app reads on b. The power fails, and b's log gets one bad byte.
Then b and c start, and a does not. The control damages nothing.
Cause: a damaged copy counts as whole once it has caught up with any whole host, though that lacks what its own ledger and
logs say that it had. Those records are not kept as a debt, as the ones that a crashed keeper's site names are.
"""

import glob
import signal

from lib.byhand import World, judge
from lib.case import SetupError, sleep, within
from lib.resp import Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc", "--beacons=false")
    b.ask("SET", "beds", "twelve")
    c.ask("GET", "beds")
    c.stop()
    b.ask("SET", "beds", "only-nine")
    for n in range(20):
        b.ask("SET", f"other:{n}", "x" * 1000)
    shown = b.ask("GET", "beds")
    sleep(3)
    a.stop(signal.SIGKILL)
    b.stop(signal.SIGKILL)
    with open(max(glob.glob(b.dir + "/log-*")), "r+b") as log:
        if (at := log.read().find(b"only-nine")) < 0:
            raise SetupError("the write is not in the log")
        log.seek(at)
        log.write(b"o" if control else b"?")
    b.start()
    c.start()
    within(10, lambda: not isinstance(b.once("GET", "beds"), Refusal))
    got = b.once("GET", "beds")
    return got != shown and not isinstance(got, Refusal), f"expected {shown!r}, which this node had shown, or a refusal; got {got!r}"


judge(test)
