#!/usr/bin/env python3
"""An HTTP app that takes the new token from its refusal must then be able to write a key that another app keeps writing.

Two apps start with one token. The host is 100 ms from the far one, which reads after each write and always sends its last token.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the far app starts with no token)
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:

        def ask(node: str, method: str, token: str) -> tuple[int, str]:
            web = http.client.HTTPConnection(m.nodes[node]["http"], timeout=10)
            web.request(method, "/v1/keys/k", node if method == "PUT" else None, {"Atoll-Session": token} if token else {})
            answer = web.getresponse()
            web.close()
            return answer.status, answer.getheader("Atoll-Session") or token

        def app(node: str, token: str, end: float) -> list[int]:
            statuses = []
            while time.monotonic() < end:
                status, token = ask(node, "PUT", token)
                statuses.append(status)
                _, token = ask(node, "GET", token)
                time.sleep(0.01)
            return statuses

        _, shared = ask("hq-0", "PUT", "")
        with ThreadPoolExecutor() as pool:
            pool.submit(app, "hq-0", shared, time.monotonic() + 15)
            far = app("far-0", "" if control else shared, time.monotonic() + 12)
        return far.count(503) > 2, f"in 12 s the far app had {far.count(204)} writes saved and {far.count(503)} refused"


run(main)
