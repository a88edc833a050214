#!/usr/bin/env python3
"""An acknowledged write has its effect (B8); other writes to a stock get WRONGTYPE (A74).

Trigger: an ordinary fault. The Go client's Set names a key that is a stock. The request reaches the host, but for 3 s no packet reaches
the app's node, which answers UNCERTAIN. Set then returns nil, though the value is neither in the key nor in its history.
Cause: client/call.go, call.settle turns SAVED into OK for each "plain" write, "whose only answer is OK". Since stocks, a SET can also
run and answer WRONGTYPE, and ATOLL.OUTCOME calls that SAVED. By the code, SetFor, and SetMany of one key after a broken connection, do the same.
Fix: refuse such a SET whole, as an MSET is, so that it is never SAVED; replay a plain write that has an ID.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control loses no packet). It needs Go and nft.
"""

import subprocess

from _gocalls import App
from lib.byhand import World, judge, split
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _, c = world.mesh("abc", "--beacons=false")
    a.ask("ATOLL.STOCK", "beds", "", 12)
    app = App(world, "set", c.addr)
    split()  # makes the chain
    if not control:
        subprocess.run(["nft", f"add rule ip cut in udp dport {c.mesh} drop"], check=True)
    app.begin()
    sleep(3)
    split()
    result = app.line("result")
    sleep(2)
    value, history = a.ask("GET", "beds"), a.ask("ATOLL.CONFLICTS", "beds")
    return result == "result <nil>" and value != "99" and not history, f"Set(beds, 99) gave {result[:70]!r}; the key is {value}, and its history {history}"


judge(main)
