#!/usr/bin/env python3
"""On SIGTERM a node answers what it has read, and an HTTP 504 lacks an id only if the node stalled.

Sixteen callers send increments to a node over HTTP. It is stopped politely and started again, up to 20 times.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the callers pause for each stop)
"""

import http.client
import json
import os
import signal
import threading
import time
from contextlib import closing, suppress

from lib.case import need, run
from lib.up import Mesh


def call(address: str, stop: threading.Event, doubts: list[dict[str, str]]) -> None:
    while not stop.wait(0.002):
        with suppress(OSError, http.client.HTTPException), closing(http.client.HTTPConnection(address, timeout=5)) as web:
            while not stop.is_set():
                web.request("POST", "/v1/keys/meals", b'{"increment": 1}')
                answer = web.getresponse()
                body = json.loads(answer.read())
                if answer.status == 504 and "id" not in body:
                    doubts.append(body)


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        doubts: list[dict[str, str]] = []
        for stops in range(1, 21):
            stop, pid = threading.Event(), m.pids()["a-2"]
            callers = [threading.Thread(target=call, args=(m.nodes["a-2"]["http"], stop, doubts)) for _ in range(16)]
            for caller in callers:
                caller.start()
            time.sleep(0.4)
            if control:
                stop.set()
                time.sleep(0.3)
            os.kill(pid, signal.SIGTERM)
            need(10, "the node did not stop", lambda: "a-2" not in m.pids())
            stop.set()
            for caller in callers:
                caller.join()
            if doubts:
                break
            time.sleep(0.2)
            m.fault(do="start", node="a-2")
            need(20, "the mesh did not settle", m.settled)
        return bool(doubts), f"in {stops} polite stops, {len(doubts)} writes got 504 with no id to settle"


run(main)
