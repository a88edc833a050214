#!/usr/bin/env python3
"""One call of go-redis at its defaults must count once when the app's network drops out for a few seconds.

Twenty clients count on one node, each time with a new key. All their packets are lost for 7.5 s. The node keeps running, and there is no proxy.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the dropout lasts 1 s, so no call times out)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC. Needs nft, and a network namespace of its own, which it makes.
"""

import os
import subprocess
import sys
import time

from lib.case import run
from lib.firewall import nft
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="20ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        source = os.path.join(os.path.splitext(os.path.abspath(__file__))[0], "main.go")
        program, address = os.path.join(m.dir, "app"), m.nodes["far-0"]["resp"]
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        app = subprocess.Popen([program, address], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        try:
            time.sleep(3)
            drops = " ".join(f"tcp {end} {address.rsplit(':', 1)[1]} drop;" for end in ("sport", "dport"))
            nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; {drops} }}; }}")
            time.sleep(1 if control else 7.5)
            nft("delete table ip fade")
            calls, twice = app.communicate(timeout=50)[0].split()
        finally:
            app.kill()
            app.wait()
        return twice != "0", f"{twice} of {calls} increments counted twice, in one dropout of 20 clients"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
