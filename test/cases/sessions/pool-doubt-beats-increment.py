#!/usr/bin/env python3
"""A pool to one node: a SET that was answered UNCERTAIN replaces the saved increment on the other connection.

The link fails while the SET's answer is on its way. The control uses one connection.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=500)]) as mesh:
        first, second = mesh.client("b-0"), mesh.client("b-0")
        first.insist("SET", "beds", "40")
        sleep(1)
        first.send(["SET", "beds", "100"])
        until("write at the host", lambda: mesh.client("a-0")("GET", "beds") == "100", 3)
        mesh.split("b")
        if not isinstance(doubt := first.reply(), Refusal):
            raise SetupError("the split came too late")
        if CONTROL:
            second = first
        mesh.agree("b-0", "b-1")
        second.insist("INCRBY", "cots", "1")
        total = second("INCRBY", "beds", "5")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        if isinstance(total, Refusal):
            total = second.insist("INCRBY", "beds", "5", patience=5)
        sleep(6)
        last = second.insist("GET", "beds")
        return last not in ("45", "105"), f"SET 100 got {doubt.split()[0]}, INCRBY 5 got {total}, and the key ends as {last}"


if __name__ == "__main__":
    conclude(test)
