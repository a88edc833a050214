#!/usr/bin/env python3
"""After RESET, a pooled connection must serve its next borrower.

One borrower asks ATOLL.SESSION IFLOST. Another, on a second connection, brings a token from across a split and is refused.
Each connection is RESET, and 3 s later its next borrower sends SET three times.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the first borrowers only send PING)
"""

import time

from lib.case import CONTROL, conclude
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        far = mesh.client("b-0")
        far.insist("SET", "far", "1")
        answers = {}
        for name, argument in ("IFLOST", "IFLOST"), ("token", far("ATOLL.SESSION")):
            pooled = mesh.client("a-1")
            pooled.insist("SET", "near", "1")
            pooled(*["PING"] if CONTROL else ["ATOLL.SESSION", argument])
            pooled("RESET")
            time.sleep(3)
            answers[name] = {pooled("SET", "near", "2") for _ in range(3)}
        return any(said != {"OK"} for said in answers.values()), f"the next borrowers got {answers}"


conclude(test)
