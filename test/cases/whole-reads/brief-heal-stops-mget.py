#!/usr/bin/env python3
"""A site that rejoins for a moment, and drops off again, must go on serving MGET of its own keys.

Site b is cut off, rejoins for under a second of a common host, and is cut off again. An app at b has incremented a counter all along.
It then reads that counter and a key from before all splits with one MGET. Nobody has ever sent an MSET, and a has written neither key.
In the control a saves little, so the merge is over before the second split.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=40, mbit=4)]) as mesh:
        app = mesh.client("b-1")
        app.insist("SET", "b:beds", "40")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("a-0", 16 if CONTROL else 2000)
        app.insist("INCR", "b:taken")
        mesh.fault("heal")
        mesh.agree()
        app.insist("INCR", "b:taken")
        sleep(0.3)
        mesh.split("b")
        sleep(5)
        began, served, replies = now(), 0, []
        while now() < began + 30:
            app.insist("INCR", "b:taken")
            replies.append(app("MGET", "b:beds", "b:taken"))
            served += not isinstance(replies[-1], Refusal)
            sleep(0.5)
        return not served, f"from 5 to 35 s into the second split, b served {served} of {len(replies)} MGETs: {replies[-1]}"


if __name__ == "__main__":
    conclude(test)
