#!/usr/bin/env python3
"""A stream's reader gets each entry from where it began, on any node and across restarts (A76, A79), and the Go client moves by itself (A89).

Trigger: an ordinary fault. Follow(ctx, key, "$") waits on a quiet stream, and has yielded nothing yet. Its node is paused, and entries
are added in the 3 s that the client takes to move. Follow yields the later entries with no error, and never those.
Cause: client/streams.go. Follow keeps "$" as its place until the first entry, so each new XREAD (one every 750 ms, and each retry) starts
from the end again. The manual gives Follow only an ID or "", but "$" is accepted and seems to work. (The known HTTP cursor `$` is a like slip.)
Fix: resolve "$" to an ID once, or reject it.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control one entry comes before the pause). It needs Go.
"""

import signal

from _gocalls import App
from lib.byhand import World, judge
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc", "--beacons=false")
    a.ask("XADD", "log", "*", "n", "old")
    app = App(world, "follow", c.addr, b.addr)
    app.begin()
    sleep(1)
    if control:
        a.ask("XADD", "log", "*", "n", "first")
        app.line("entry first")
    assert c.process
    c.process.send_signal(signal.SIGSTOP)
    for n in range(16):
        a.ask("ATOLL.ONCE", f"add-{n}", "XADD", "log", "*", "n", n)
        sleep(0.5)
    app.line("entry 15 ")
    missed = [n for n in range(16) if not app.said(f"entry {n} ")]
    return bool(missed), f"of 16 entries that were added while Follow ran, it skipped {missed}"


judge(main)
