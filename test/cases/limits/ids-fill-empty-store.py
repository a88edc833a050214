#!/usr/bin/env python3
"""Increments of one counter under IDs must not make a store of one key full.

Each node may use 350 MB, and has no other setting. An app sends 800,000 increments with ATOLL.ONCE, which
is within the 900,000 IDs that an island remembers. --control sends them with no IDs.
"""

import os
import time

from lib.case import SetupError, run
from lib.stress import Mesh


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary) as mesh:
        app = mesh.start(["prlimit", "--data=350000000"])[0].client()
        app.save("SET", "visits", 0)
        end = time.monotonic() + 90
        for sent in range(1000, 801_000, 1000):
            if time.monotonic() > end:
                raise SetupError("too slow")
            app.pipeline([(*(() if control else ("ATOLL.ONCE", os.urandom(16).hex())), "INCR", "visits") for _ in range(1000)])
            reply = app("MSET", "probe", 1)
            if "store is full" in reply:
                time.sleep(15)
                used = app("INFO", "memory").decode().split()[-1]
                return True, f"after {sent} increments, with {app('DBSIZE')} key and {used}: {reply}. 15 s later: {app('SET', 'probe', 1)}"
            app("DEL", "probe")
        return False, "new keys were taken throughout"


run(test)
