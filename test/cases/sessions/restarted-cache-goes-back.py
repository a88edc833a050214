#!/usr/bin/env python3
"""A client reconnects to its cache, which has restarted in another island, and sees its own saved write go back.

The control carries the session's token along.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16, 4, 4), site("b", 8, 8, 8)], [radio("ab", rtt=100)]) as mesh:

        def reconnect(node, token):
            client = mesh.client(node)
            if CONTROL:
                client.insist("ATOLL.SESSION", token)
            return client

        mesh.client("a-2").insist("SET", "beds", "12")
        sleep(2)
        mesh.split("b")
        sleep(4)
        client = mesh.client("a-4")
        client.insist("SET", "beds", "9")
        token = client("ATOLL.SESSION")
        sleep(3)
        mesh.fault("kill", node="a-4")
        mesh.split("b", "a-4")
        mesh.fault("start", node="a-4")
        mesh.agree("b-0", "b-1", "b-2", "a-4")
        sleep(3)
        value = reconnect("a-4", token)("GET", "beds")
        return value == "12", f"the restarted cache that saved 9 gave {value}"


if __name__ == "__main__":
    conclude(test)
