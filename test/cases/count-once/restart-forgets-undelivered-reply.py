#!/usr/bin/env python3
"""An increment whose reply the network has not delivered must not count twice, if it is resent after its node's restart.

The app's network drops the reply. The node is restarted, politely or by a kill. The app gives up after 3 s, as go-redis does, and resends.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has no restart)
"""

import os
import signal
import subprocess
import sys
import time

from lib.case import SetupError, need
from lib.disk import Conn, Mesh, main
from lib.firewall import nft


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    node, results = nodes[2], {}
    for stop in signal.SIGTERM, signal.SIGKILL:
        need(20, "the node does not serve", lambda: node.do("SET", "ready", 1) == "OK")
        time.sleep(2)
        app, key = Conn(node.port, 1), "beds:" + stop.name
        app.do("PING")
        nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp dport {app.sock.getsockname()[1]} tcp flags psh drop; }}; }}")
        try:
            raise SetupError(f"the reply came: {app.do('INCR', key)}")
        except TimeoutError:
            pass
        if not control:
            node.stop(stop)
            node.start()
        time.sleep(2)
        app.close()
        nft("delete table ip fade")
        need(10, "the node did not come back", lambda: node.do("GET", key) == "1")
        results[stop.name] = node.do("INCR", key), node.do("GET", key)
    return any(total == "2" for _, total in results.values()), f"each resend's answer, and its counter: {results}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
main(test)
