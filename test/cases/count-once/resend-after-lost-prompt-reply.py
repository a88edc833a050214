#!/usr/bin/env python3
"""An increment that is resent to the same node after a wait of over 0.6 s must not count twice, if the network lost its reply.

A write takes 0.45 s, since the host is far. The app's timeout is 0.9 s. Its network drops the reply, so it closes and resends.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the timeout is 1.5 s)
"""

import os
import subprocess
import sys
import time

from lib.case import SetupError, run
from lib.firewall import nft
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="430ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        results = []
        for key in "beds:a", "beds:b", "beds:c":
            c = m.conn("far-0", 1.5 if control else 0.9)
            c("PING")
            # Bare acknowledgements pass, so the node sees the connection end at once.
            nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp dport {c.sock.getsockname()[1]} tcp flags psh drop; }}; }}")
            try:
                raise SetupError(f"the reply came: {c('INCR', key)}")
            except TimeoutError:
                c.close()
            nft("delete table ip fade")
            time.sleep(1)
            results.append((m.ask("far-0", "INCR", key), m.ask("far-0", "GET", key)))
        return any(total == "2" for _, total in results), f"each resend's answer, and its counter: {results}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
