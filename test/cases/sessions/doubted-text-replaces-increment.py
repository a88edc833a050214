#!/usr/bin/env python3
"""A SET of text that was answered UNCERTAIN must not replace its connection's later saved increment.

The link fails while the SET's answer is on its way. In the control the SET is of a number.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=500)]) as mesh:
        client, value = mesh.client("b-0"), "100" if CONTROL else "closed"
        client.insist("SET", "beds", "40")
        sleep(1)
        client.send(["SET", "beds", value])
        until("write at the host", lambda: mesh.client("a-0")("GET", "beds") == value, 3)
        mesh.split("b")
        if not isinstance(client.reply(), Refusal):
            raise SetupError("the split came too late")
        mesh.agree("b-0", "b-1")
        total = client.insist("INCRBY", "beds", "5")
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        last = client.insist("GET", "beds")
        return last == value, f"SET {value} was uncertain, INCRBY 5 gave {total}, and after the merge the connection reads {last}"


if __name__ == "__main__":
    conclude(test)
