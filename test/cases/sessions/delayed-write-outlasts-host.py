#!/usr/bin/env python3
"""A write that the network delays replaces its session's later saved write, if the host changes meanwhile (A7, B5, B10).

Trigger: an app's packets to one node are dropped for a few seconds. It gives up on SET 12, takes its token to another node, saves 11 and
reads 11. The host gets SIGTERM. TCP then delivers the first write, and 11 is in no history. There is no proxy. The control keeps its host.
Needs nft.
Cause: only the host remembers that a session has moved, and only for its epoch (internal/island/order/turns.go, turns.overtaken).
Suggested fix: a host refuses a write whose connection was last used before its epoch began, if the key has been written since that use.
It showed in 2 of 2 runs.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import signal

from lib.byhand import judge
from lib.case import SetupError, sleep, within
from lib.firewall import nft
from lib.up import Client


def main(world, control):
    host, _, one, other = world.mesh("abcd")
    first = Client(one.resp)
    first.insist("SET", "beds", "13")
    token = first.insist("ATOLL.SESSION")
    nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp dport {one.resp} drop; }}; }}")
    first.send(("SET", "beds", "12"))
    sleep(1)  # The app's timeout.
    first.close()
    second = Client(other.resp)
    second.insist("ATOLL.SESSION", token)
    second.insist("SET", "beds", "11")
    if not control:
        host.stop(signal.SIGTERM)
    sleep(1)
    second.insist("SET", "other", "1")
    if second.insist("GET", "beds") != "11":
        raise SetupError("the second write was not saved")
    nft("delete table ip fade")
    within(10, lambda: second.insist("GET", "beds") != "11")
    last = second.insist("GET", "beds")
    return last != "11", f"the session saved 11 last and read it back, so expected 11; it then read {last}, with history {second.insist('ATOLL.CONFLICTS', 'beds')}"


if __name__ == "__main__":
    judge(main)
