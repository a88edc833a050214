#!/usr/bin/env python3
"""After a SET is answered UNCERTAIN, its connection's increments of that key must be saved in the split, and must not be replaced.

The link fails while the SET's answer is on its way. In the control it fails after the answer.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=500)]) as mesh:
        client = mesh.client("b-0")
        client.insist("SET", "beds", "40")
        sleep(1)
        client.send(["SET", "beds", "100"])
        until("write at the host", lambda: mesh.client("a-0")("GET", "beds") == "100", 3)
        sleep(1 if CONTROL else 0)
        mesh.split("b")
        first = client.reply()
        if not CONTROL and not isinstance(first, Refusal):
            raise SetupError("the split came too late")
        mesh.agree("b-0", "b-1")
        try:
            total = client.insist("INCRBY", "beds", "5", patience=5)
        except SetupError as refusal:
            return True, f"still refused after 5 s: {refusal}"
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        last = client.insist("GET", "beds")
        return last != "105", f"SET 100 got {first.split()[0]}, INCRBY 5 got {total}, and after the merge the connection reads {last}"


if __name__ == "__main__":
    conclude(test)
