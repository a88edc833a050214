#!/usr/bin/env python3
"""An increment that is resent to the same node after a timeout must not count twice, if the network lost its reply.

An app behaves as go-redis does at its defaults: after 3 s with no reply it closes, connects again and resends.
Just after it sends INCR, the network drops the packets on that connection from the node to the app, for 3.5 s.
There is no proxy, and nothing is paused. The node sees the connection end, with its reply still unacknowledged.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control drops nothing)
"""

import os
import subprocess
import sys
import time

from lib.case import SetupError, need, run
from lib.up import Mesh


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def still_open(port):
    return subprocess.run(["ss", "-Htn", "state", "established", f"dport = :{port}"], capture_output=True, check=True).stdout


def main(binary, control):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        twice, lines = 0, []
        for size in (1, 40):
            prefix = f"beds:{len(lines)}:"
            commands = [("INCR", prefix + str(i)) for i in range(size)]
            c = m.conn("a-2", 3)
            c("PING")
            if not control:
                nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp dport {c.sock.getsockname()[1]} drop; }}; }}")
            try:
                replies = c.pipeline(commands)
            except TimeoutError:
                port = c.sock.getsockname()[1]
                c.close()
                time.sleep(0.5)
                nft("delete table ip fade")
                need(10, "the node did not see the connection end", lambda: not still_open(port))
                time.sleep(0.5)
                c = m.conn("a-2", 3)
                replies = c.pipeline(commands)
            c.close()
            total = m.ask("a-2", "GET", prefix + "0")
            if total not in ("1", "2"):
                raise SetupError(f"the counter is {total}")
            twice += total == "2"
            lines.append(f"one call of {size} INCRs: answer {replies[0]!r}, counter {total}")
        print("\n".join(lines))
        return twice > 0, f"{twice} of {len(lines)} calls counted twice"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
