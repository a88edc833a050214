#!/usr/bin/env python3
"""A write that a proxy holds with its app's close must not replace the app's next, however many keys the node has written since.

Usage: python3 FILE ATOLL_BINARY [--control]    (the control writes no other keys)
"""

import time

from lib.abandoned import NODE, PLAN, hold_in_proxy, pass_on, save_next, verdict
from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, PLAN, "--direct") as m:
        app, held = m.conn(NODE), {f"k{i}": (m.conn(NODE), hold_in_proxy(f"k{i}")) for i in range(10)}
        time.sleep(0.3)
        for key in held:
            save_next(app, key)
        for part in range(0 if control else 100):
            app("MSET", *(word for i in range(500) for word in (f"other:{part}:{i}", 1)))
        for onward, write in held.values():
            pass_on(onward, write)
        return verdict(m, list(held))


run(main)
