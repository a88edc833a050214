#!/usr/bin/env python3
"""An increment that is resent to the same node after a timeout must not count twice, if the network held up the request.

The app's network drops its packets for 3.5 s. It times out after 3 s and closes. TCP then delivers the INCR with the close behind it.
The app resends once the node has seen that connection end, so none of the manual's exceptions applies.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the network drops only the node's packets)
"""

import os
import subprocess
import sys
import time

from lib.case import SetupError, need, run
from lib.firewall import nft
from lib.up import Mesh


def still_open(port: int) -> bool:
    return bool(subprocess.run(["ss", "-Htn", "state", "established", f"dport = :{port}"], capture_output=True, check=True).stdout)


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        c = m.conn("a-2", 3)
        c("PING")
        port = c.sock.getsockname()[1]
        nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp {'dport' if control else 'sport'} {port} drop; }}; }}")
        try:
            raise SetupError(f"the reply came: {c('INCR', 'beds')}")
        except TimeoutError:
            c.close()
        time.sleep(0.5)
        nft("delete table ip fade")
        need(12, "the node did not see the connection end", lambda: not still_open(port))
        time.sleep(0.5)
        answer, total = m.ask("a-2", "INCR", "beds"), m.ask("a-2", "GET", "beds")
        return total == "2", f"the resend got {answer!r}, and the counter is {total}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
