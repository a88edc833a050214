#!/usr/bin/env python3
"""A write that the network held up, and that comes with its close, must not replace the app's later saved write, also on a new connection.

An app's network goes down for 4 s just as it has connected, so its ACK is lost with its request to set a key to 12. After 3 s it times out and
closes. When the network is back, it sets the key to 11 on the same node, and reads 11. Then TCP delivers the first write. There is no proxy.
It is tried with curl, and with a bare Redis connection. Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the network goes down one packet later, after that ACK)
"""

import os
import subprocess
import sys
import time

from lib.case import SetupError, run
from lib.firewall import nft
from lib.resp import encode
from lib.up import Mesh

NODE = "a-2"


def drop(match: str) -> None:
    nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; {match} drop; }}; }}")


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        node, keys = m.nodes[NODE], ["curl", "redis"]
        put = ["curl", "-sf", "--noproxy", "*", "-m", "3", "-X", "PUT", f"http://{node['http']}/v1/keys/curl", "-d"]
        ports = "{ " + ", ".join(node[port].rsplit(":", 1)[1] for port in ("http", "resp")) + " }"

        drop(f"tcp dport {ports} " + ("tcp flags & psh == psh" if control else "tcp flags & syn == 0"))
        curl, bare = subprocess.Popen([*put, "12"]), m.conn(NODE)
        bare.sock.sendall(encode("SET", "redis", 12))
        time.sleep(0.5)
        drop(f"tcp dport {ports}")
        drop(f"tcp sport {ports}")
        if curl.wait() != 28:
            raise SetupError("curl did not time out")
        bare.close()
        time.sleep(1)
        nft("delete table ip fade")

        subprocess.run([*put, "11"], check=True)
        if m.ask(NODE, "SET", "redis", 11) != "OK" or m.ask(NODE, "MGET", *keys) != ["11"] * 2:
            raise SetupError("the second writes were not saved")
        time.sleep(12)
        values = dict(zip(keys, m.ask(NODE, "MGET", *keys)))
        histories = [m.ask(NODE, "ATOLL.CONFLICTS", key) for key in keys]
        return set(values.values()) != {"11"}, f"11 was saved last and read back; the keys then hold {values}, with histories {histories}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
