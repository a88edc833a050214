#!/usr/bin/env python3
"""Listed losers are lost for good when the keepers that list them turn back into caches. No node stops.

One site of seven splits twice and heals. In the control every node has --role keeper, so none gives up its copy.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, site

KEYS = [f"report:{i}" for i in range(20)]


def put(client, value):
    for key in KEYS:
        client.insist("SET", key, value)


def listed(client):
    """How many keys list the first value."""
    for key in KEYS:
        client.send(["ATOLL.CONFLICTS", key])
    replies = [client.reply() for _ in KEYS]
    return -1 if any(isinstance(r, Refusal) for r in replies) else sum(any(e[1].startswith("x") for e in r) for r in replies)


def nodes(*numbers):
    return [f"a-{n}" for n in numbers]


def test():
    with Sites([site("a", 64, 32, 16, 8, 6, 4, 2)], role="keeper" if CONTROL else "auto") as mesh:
        mesh.fault("split", sides=[nodes(0, 1), nodes(2, 3, 4), nodes(5, 6)])
        sleep(5)
        put(mesh.client("a-2"), "x")
        sleep(2)
        put(mesh.client("a-5"), "y")
        mesh.fault("split", sides=[nodes(0, 1, 2), nodes(3, 4, 5, 6)])
        until("conflicts", lambda: listed(mesh.client("a-3")) == len(KEYS))
        sleep(5)
        put(mesh.client("a-2"), "z")
        mesh.fault("heal")
        mesh.agree()
        sleep(15)
        after = {n: listed(mesh.client(n)) for n in mesh.nodes}
        return any(n != len(KEYS) for n in after.values()), f"a-3 listed {len(KEYS)} losers; 15 s after the heal the nodes list {after}"


if __name__ == "__main__":
    conclude(test)
