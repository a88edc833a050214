#!/usr/bin/env python3
"""With no fault and no proxy, plain SETs must not be refused because another app on the machine has connected.

Six apps start 1.3 s apart. Each keeps one connection, and sets a shared key every 3 s. Six more do so over HTTP.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control all connect first, and then keep the same times)
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="hq", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:

        def app(i: int) -> list[str]:
            turn, answers = i // 2 * 1.3, []
            time.sleep(0 if control else turn)
            resp, web = m.conn("hq-2"), http.client.HTTPConnection(m.nodes["hq-2"]["http"], timeout=10)
            web.request("GET", "/v1/keys/gate")
            web.getresponse().read()
            time.sleep(turn if control else 0)
            for _ in range(3):
                if i % 2:
                    web.request("PUT", "/v1/keys/gate", "open")
                    answers.append(web.getresponse().read().decode().strip() or "OK")
                else:
                    answers.append(resp("SET", "last-report", i))
                time.sleep(3)
            return answers

        with ThreadPoolExecutor(12) as pool:
            answers = [answer for some in pool.map(app, range(12)) for answer in some]
        refused = [answer for answer in answers if answer != "OK"]
        return bool(refused), f"{len(refused)} of {len(answers)} writes were refused: {set(refused)}"


run(main)
