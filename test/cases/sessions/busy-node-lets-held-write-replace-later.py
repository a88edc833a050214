#!/usr/bin/env python3
"""A write that the network held up, and that comes with its close, must not replace the app's later saved write on a busy node.

An app sets a key to 12 while its network is down for 4 s. After 3 s it times out and closes. When the network is back, it sets the key
to 11 on the same node. Another app then writes 40,000 other keys there. TCP delivers the first write 2 s later. There is no proxy.
It is tried over HTTP, and in the Redis protocol as a pool does it. Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the other app writes 10,000 keys)
"""

import http.client
import os
import subprocess
import sys
import time

from lib.case import SetupError, run
from lib.firewall import nft
from lib.resp import encode
from lib.up import Mesh

NODE = "a-2"


def put(web: http.client.HTTPConnection, value: bytes) -> None:
    web.request("PUT", "/v1/keys/http", value)
    answer = web.getresponse()
    if answer.read() or answer.status != 204:
        raise SetupError(f"PUT gave {answer.status}")


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        node, keys = m.nodes[NODE], ["http", "pool"]
        web, pooled, other = http.client.HTTPConnection(node["http"]), m.conn(NODE), m.conn(NODE)
        put(web, b"13")
        pooled("SET", "pool", 13)

        ports = f"{{ {web.sock.getsockname()[1]}, {pooled.sock.getsockname()[1]} }}"
        nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp sport {ports} drop; tcp dport {ports} drop; }}; }}")
        web.request("PUT", "/v1/keys/http", b"12")
        pooled.sock.sendall(encode("SET", "pool", 12))
        time.sleep(3)
        web.close()
        pooled.close()
        time.sleep(1)
        nft("delete table ip fade")

        put(web, b"11")  # it connects again
        if m.ask(NODE, "SET", "pool", 11) != "OK" or m.ask(NODE, "MGET", *keys) != ["11"] * 2:
            raise SetupError("the second writes were not saved")
        for batch in range(10 if control else 40):
            other.pipeline([("SET", f"other:{batch}:{i}", 1) for i in range(1000)])
        time.sleep(12)
        values = dict(zip(keys, m.ask(NODE, "MGET", *keys)))
        histories = [m.ask(NODE, "ATOLL.CONFLICTS", key) for key in keys]
        return set(values.values()) != {"11"}, f"11 was saved last and read back; the keys then hold {values}, with histories {histories}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
