#!/usr/bin/env python3
"""With no fault, a write that its app cancels at once must not replace the app's next write, to the same node.

An app sends 1, closes the connection within 0.3 ms, as a cancelled context or an AbortController does, and saves 2 on another connection.
It does so for 300 keys over HTTP, and for 300 in the Redis protocol.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it waits 30 ms before it closes)
"""

import http.client
import time

from lib.case import SetupError, run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        address, rounds = m.nodes["a-2"]["http"], 300
        web, pooled = http.client.HTTPConnection(address), m.conn("a-2")
        for n in range(rounds):
            patience = 0.03 if control else 0.0003 * (n % 2)
            first = http.client.HTTPConnection(address)
            first.connect()
            time.sleep(0.002)
            first.sock.sendall(f"PUT /v1/keys/http:{n} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n1".encode())
            if patience:
                time.sleep(patience)
            first.close()
            web.request("PUT", f"/v1/keys/http:{n}", b"2")
            if refusal := web.getresponse().read():
                raise SetupError(refusal)

            other = m.conn("a-2")
            other("PING")
            other.sock.sendall(encode("SET", f"pool:{n}", 1))
            if patience:
                time.sleep(patience)
            other.close()
            if pooled("SET", f"pool:{n}", 2) != "OK":
                raise SetupError("a SET was refused")
        time.sleep(1)
        lost = {way: pooled("MGET", *(f"{way}:{n}" for n in range(rounds))).count("1") for way in ("http", "pool")}
        return any(lost.values()), f"of {rounds} saved writes, the cancelled one replaced {lost}"


run(main)
