#!/usr/bin/env python3
"""A write that a proxy holds while its handshake with the node loses packets must not replace its app's next.

The node's SYN-ACKs are lost for 2.5 s. The app gives up after 0.3 s, and saves its next write on a connection that it already has.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control they are lost for 0.5 s)
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.abandoned import NODE, PLAN, hold_in_proxy, pass_on, save_next, verdict
from lib.case import run
from lib.firewall import nft
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Mesh(binary, PLAN, "--direct") as m, ThreadPoolExecutor(1) as proxy:
        app, held, port = m.conn(NODE), hold_in_proxy("k"), m.nodes[NODE]["resp"].rsplit(":", 1)[1]
        nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp sport {port} tcp flags & syn == syn drop; }}; }}")
        passed = proxy.submit(lambda: pass_on(m.conn(NODE), held))
        time.sleep(0.3)
        save_next(app, "k")
        time.sleep(0.2 if control else 2.2)
        nft("delete table ip fade")
        passed.result()
        return verdict(m, ["k"])


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
