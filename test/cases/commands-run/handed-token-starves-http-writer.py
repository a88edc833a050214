#!/usr/bin/env python3
"""With no fault, an HTTP app that took another's token must still be able to write a key that the other writes.

An app at hq sets a key 50 times a second. An app 100 ms away sends 20 PUTs of it, each with the token of its last answer.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it starts with no token)
"""

import http.client
import threading

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    sites = [dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)]
    with Mesh(binary, dict(sites=sites, links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)])) as m:
        near, far, stop = m.conn("hq-0"), http.client.HTTPConnection(m.nodes["far-0"]["http"]), threading.Event()
        token, saved = "" if control else near("ATOLL.SESSION"), 0

        def keep_writing() -> None:
            while not stop.wait(0.02):
                near("SET", "team", "near")

        writer = threading.Thread(target=keep_writing)
        writer.start()
        for _ in range(20):
            far.request("PUT", "/v1/keys/team", "far", {"Atoll-Session": token} if token else {})
            answer = far.getresponse()
            answer.read()
            token, saved = answer.getheader("Atoll-Session", token), saved + (answer.status < 300)
        stop.set()
        writer.join()
        return saved < 10, f"{saved} of 20 were saved"


run(main)
