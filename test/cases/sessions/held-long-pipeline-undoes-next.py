#!/usr/bin/env python3
"""A pipeline that a proxy held until its app gave up must not replace what the app has since saved on its new connection.

The first connection stands for the proxy's: it passes 2,000 SETs on late, and keeps the close to itself.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the proxy passes them on at once)
"""

import time

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="hq", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        keys = [f"team:{i}:position" for i in range(2000)]
        proxy = m.conn("hq-2")
        old = [("SET", key, "old") for key in keys]
        proxy.pipeline(old if control else [("PING",)])
        time.sleep(1)  # the app sends its old positions, and times out
        app = m.conn("hq-2")
        if set(app.pipeline([("SET", key, "new") for key in keys])) != {"OK"}:
            raise SetupError("the new positions were not saved")
        time.sleep(0.2)
        if not control:
            proxy.pipeline(old)
        undone = app.pipeline([("GET", key) for key in keys]).count("old")
        return undone > 0, f"{undone} of {len(keys)} saved values were replaced by older ones"


run(main)
