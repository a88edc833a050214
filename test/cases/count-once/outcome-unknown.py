#!/usr/bin/env python3
"""ATOLL.OUTCOME stays UNKNOWN while a cache that never had the write is off.

The cache dies before the write is sent. The control leaves it running.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16), site("b", 8, 8, 8, 4, 4)], [radio("ab")]) as mesh:
        if not CONTROL:
            mesh.fault("kill", node="b-4")
        sleep(6)
        client = mesh.client("a-2")
        client.insist("SET", "beds", "12")
        mesh.split("a-2")
        sent, answer = now(), client("ATOLL.ONCE", "admit-1", "DECR", "beds")
        if not isinstance(answer, Refusal):
            raise SetupError("the write was saved")
        sleep(3)
        mesh.fault("heal")
        mesh.agree("a-0", "a-1", "a-2", "b-0")
        end = now() + 35
        while (outcome := client("ATOLL.OUTCOME", "admit-1", "SINCE", "120")) not in ("SAVED", "NOT_SAVED") and now() < end:
            sleep(0.5)
        return outcome not in ("SAVED", "NOT_SAVED"), f"the write got {answer.split()[0]}, and {now() - sent:.0f} s later its outcome is {outcome}"


if __name__ == "__main__":
    conclude(test)
