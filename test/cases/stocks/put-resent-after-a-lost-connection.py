#!/usr/bin/env python3
"""A stock gives out more than it was given, if a put is resent across a split with an IFLOST token (A71).

Trigger: a stock has 2 units. An app takes both its tokens, sends a put of 10 under an ID, and loses the answer. It gives the tokens to a
node of the other island, and resends the put. Both sides take all that they can. The control does not resend.
Cause: an IFLOST token is made before the write, so it cannot name the ID. It now stands for any.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, need, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

PUT = "ATOLL.ONCE", "delivery", "ATOLL.PUT", "beds", 10


def attempt(client, *words):
    end = now() + 10
    while isinstance(reply := client(*words), Refusal) and reply.startswith("TRYAGAIN") and now() < end:
        sleep(0.1)
    return not isinstance(reply, Refusal)


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        left, moved = mesh.client("b-0"), mesh.client("a-1")
        moved.insist("ATOLL.STOCK", "beds", "a", 1, "b", 1)
        need(20, "b never saw the stock", lambda: left("GET", "beds") == "2")
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        tokens = []

        def put():
            app = mesh.client("b-0")  # A session that has seen any of the split's writes is refused by the other side.
            tokens[:] = app("ATOLL.SESSION"), app("ATOLL.SESSION", "IFLOST")
            unheard = app(*PUT)
            app.close()
            return not isinstance(unheard, Refusal)

        need(20, "the put was not saved", put)
        for token in tokens:
            moved.insist("ATOLL.SESSION", token)
        if not CONTROL:
            attempt(moved, *PUT)
        taken = sum(attempt(client, "ATOLL.TAKE", "beds", 1) for client in (mesh.client("b-0"), mesh.client("a-1")) for _ in range(12))
        return taken > 12, f"a stock was given 12 units, so at most 12 takes may succeed; {taken} did"


if __name__ == "__main__":
    conclude(test)
