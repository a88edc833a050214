#!/usr/bin/env python3
"""With no fault, a client that reconnects to another node with no token must see its own write, also if its first read is a watch.

It saves a value at hq, connects to a node 100 ms away, and reads the key up to `synced`, by ATOLL.WATCH and by /v1/watch.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's first read is a GET)
"""

import json
import time
import urllib.request

from lib.case import SetupError, run
from lib.up import Mesh

TRIES = 10


def by_resp(m: Mesh, control: bool) -> str:
    c = m.conn("far-0")
    if control:
        return c("GET", "beds")
    item = c("ATOLL.WATCH", "beds")
    while item != ["synced"]:
        value, item = item[2], c.reply()
    c.close()
    return value


def by_http(m: Mesh, control: bool) -> str:
    value = ""
    with urllib.request.urlopen(f"http://{m.nodes['far-0']['http']}/v1/" + ("keys/beds" if control else "watch?prefix=beds"), timeout=10) as answer:
        for line in answer:
            if b'"key"' in line:
                value = json.loads(line.removeprefix(b"data: "))["value"]
            elif b"synced" in line:
                break
    return value


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        m.ask("hq-0", "SET", "beds", "0")
        time.sleep(2)
        missed = {by_resp: 0, by_http: 0}
        for read in missed:
            for i in range(TRIES):
                value = f"{read.__name__}:{i}"
                if m.ask("hq-0", "SET", "beds", value) != "OK":
                    raise SetupError("a write was refused")
                missed[read] += read(m, control) != value
                time.sleep(0.2)
        return any(missed.values()), f"of {TRIES} first reads each, {missed[by_resp]} on the app port and {missed[by_http]} over HTTP missed the client's saved write"


run(main)
