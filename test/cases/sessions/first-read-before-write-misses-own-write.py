#!/usr/bin/env python3
"""A new connection's first read must show what was saved before it came, also when a write of that key follows it in the pipeline.

There is no fault. A client sets a key at one site, connects to a keeper at another, and sends GET and DEL of the key together.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the DEL is of another key)
"""

from lib.case import SetupError, run
from lib.up import Mesh, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, {"sites": [site("a", 64, 32, 16), site("b", 8, 8)], "links": [radio("ab", rtt=100)]}, "--role", "keeper") as mesh:
        first, missed = mesh.conn("a-2"), 0
        for n in range(20):
            if first("SET", f"job{n}", "new") != "OK":
                raise SetupError("a SET failed")
            again = mesh.conn("b-0")
            missed += again.pipeline([("GET", f"job{n}"), ("DEL", "other" if control else f"job{n}")])[0] is None
            again.close()
        return missed > 0, f"{missed} of 20 first reads missed the client's saved write"


run(test)
