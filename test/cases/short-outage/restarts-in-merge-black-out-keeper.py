#!/usr/bin/env python3
"""Two restarts in a merge leave a sound keeper refusing every read, through all of the next split.

Site a has three keepers. While b's backlog crosses, a1 and then a2 are restarted. b then drops off again, and a2 is asked
for a key that nobody has touched since before the first split. With --control only a2 is restarted.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", mbit=2)]) as mesh:
        mesh.client("a-0").insist("SET", "calm", "1")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.bulk("b-0", 8000)
        mesh.client("b-0").insist("SET", "far", "1")
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(3)
        for node in ["a-2"] if CONTROL else ["a-1", "a-2"]:
            mesh.fault("kill", node=node)
            mesh.fault("start", node=node)
            sleep(1)
            until("restart", lambda node=node: mesh.client(node)("GET", "calm") == "1" or node == "a-2", 10)
            sleep(4)
        if mesh.client("a-0")("GET", "far") == "1":
            raise SetupError("the merge is over")
        mesh.split("b")
        sleep(20)
        got = {node: (mesh.client(node)("GET", "calm"), mesh.client(node)("INCR", "count")) for node in ("a-0", "a-1", "a-2")}
        return any(isinstance(reply, Refusal) for pair in got.values() for reply in pair), f"20 s into the next split, GET and INCR gave {got}"


if __name__ == "__main__":
    conclude(test)
