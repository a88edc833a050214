#!/usr/bin/env python3
"""With no fault, a far site's pipelines are refused if they write one key and read it with `ATOLL.GET` in between.

Each write keeps its place behind that read, which cannot go to the host with the writes. So the pipelines form one queue.
The control reads with `GET`.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.case import CONTROL, conclude
from lib.resp import Refusal
from lib.up import Client, Sites, radio, site

PIPELINE = [("SET", "beds", "9"), ("GET" if CONTROL else "ATOLL.GET", "beds")] * 4
APPS, ROUNDS = 4, 4


def refusals(app: Client) -> int:
    return sum(isinstance(reply, Refusal) for _ in range(ROUNDS) for reply in app.pipeline(PIPELINE))


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=200)]) as mesh:
        apps = [mesh.client("b-0") for _ in range(APPS)]
        for app in apps:
            app.insist("SET", "beds", "12")
            app.insist("GET", "beds")
        with ThreadPoolExecutor(APPS) as pool:
            refused = sum(pool.map(refusals, apps))
        return refused > 0, f"{refused} of {APPS * ROUNDS * len(PIPELINE)} commands were refused"


if __name__ == "__main__":
    conclude(test)
