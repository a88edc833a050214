#!/usr/bin/env python3
"""A write whose client gave up and closed before it started must never replace that client's later saved write.

An app sets a key to 12 while its network is down for 4 s. After 3 s it times out and closes. When the network is back,
it sets the key to 11 on the same node, and reads 11. Then TCP delivers the first write, with the close behind it.
It is tried over HTTP, over HTTP with Atoll-Session, and in the Redis protocol as a pool does it. There is no proxy.
Needs nft, and a network namespace of its own, which it makes.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the network drops only the node's packets)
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


def put(web: http.client.HTTPConnection, key: str, value: str, token: str | None) -> str:
    web.request("PUT", f"/v1/keys/{key}", value.encode(), {"Atoll-Session": token} if token else {})
    answer = web.getresponse()
    if answer.read() or answer.status != 204:
        raise SetupError(f"PUT gave {answer.status}")
    return answer.headers["Atoll-Session"]


def main(binary: str, control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        node, keys = m.nodes[NODE], ["http", "http-with-token", "pool"]
        bare, chained, pooled = http.client.HTTPConnection(node["http"]), http.client.HTTPConnection(node["http"]), m.conn(NODE)
        put(bare, "http", "13", None)
        token = put(chained, "http-with-token", "13", None)
        pooled("SET", "pool", 13)

        ports = ", ".join(node[port].rsplit(":", 1)[1] for port in ("http", "resp"))
        nft(f"table ip fade {{ chain in {{ type filter hook input priority 0; tcp {'sport' if control else 'dport'} {{ {ports} }} drop; }}; }}")
        bare.request("PUT", "/v1/keys/http", b"12")
        chained.request("PUT", "/v1/keys/http-with-token", b"12", {"Atoll-Session": token})
        pooled.sock.sendall(encode("SET", "pool", 12))
        time.sleep(3)
        for connection in bare, chained, pooled:
            connection.close()
        time.sleep(1)
        nft("delete table ip fade")

        put(bare, "http", "11", None)  # it connects again
        put(chained, "http-with-token", "11", token)
        if m.ask(NODE, "SET", "pool", 11) != "OK" or m.ask(NODE, "MGET", *keys) != ["11"] * 3:
            raise SetupError("the second writes were not saved")
        time.sleep(12)
        values = dict(zip(keys, m.ask(NODE, "MGET", *keys)))
        histories = [m.ask(NODE, "ATOLL.CONFLICTS", key) for key in keys]
        return set(values.values()) != {"11"}, f"11 was saved last and read back; the keys then hold {values}, with histories {histories}"


if not os.environ.get("OWN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NAMESPACE": "1"})
run(main)
