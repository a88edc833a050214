#!/usr/bin/env python3
"""A client that reconnects to another node, as a pool does, misses its own saved write.

There is no fault. The control carries the session's token along.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16, 4, 4), site("b", 8, 8, 8)], [radio("ab", rtt=100)]) as mesh:

        def reconnect(node, token):
            client = mesh.client(node)
            if CONTROL:
                client.insist("ATOLL.SESSION", token)
            return client

        first, back = mesh.client("a-2"), 0
        for n in range(1, 21):
            first.insist("SET", "count", str(n))
            back += reconnect("b-0", first("ATOLL.SESSION")).insist("GET", "count") != str(n)
        return back, f"{back} of 20 reads on another node missed the client's write"


if __name__ == "__main__":
    conclude(test)
