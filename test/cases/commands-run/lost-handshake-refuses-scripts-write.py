#!/usr/bin/env python3
"""One lost packet of a handshake must not make a node refuse the write of a script that is still waiting for its reply.

A script sends one write, closes its sending side as `nc -N` does, and reads the reply. It ran some seconds ago too, and nothing else writes its key.
This time the node's first SYN-ACK is lost. Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control loses nothing)
"""

import os
import socket
import subprocess
import sys
import threading
import time

from lib.case import run
from lib.firewall import nft
from lib.resp import Refusal, encode
from lib.up import Mesh

NODE, ROUNDS = "a-2", 5


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        port = m.nodes[NODE]["resp"].rsplit(":", 1)[1]

        def script(*words: str) -> object:
            c = m.conn(NODE)
            c.sock.sendall(encode(*words))
            c.sock.shutdown(socket.SHUT_WR)
            reply = c.reply()
            c.close()
            return reply

        commands = [("SET", "level", "7"), ("INCR", "runs")] * ROUNDS
        replies = [script(*words) for words in commands[:2]]
        for words in commands:
            time.sleep(3)
            if not control:
                nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp sport {port} drop; }}; }}")
                threading.Timer(0.3, nft, ["delete table ip fade"]).start()
            replies.append(script(*words))
        refused = [reply for reply in replies if isinstance(reply, Refusal)]
        return bool(refused), f"{len(refused)} of {len(commands)} writes were refused {set(refused) or ''}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
