#!/usr/bin/env python3
"""A keeper that restarts during a merge must serve the keys that the merge does not touch, also if its site's only other keeper is the host.

Two sites on a 1 Mbit/s radio each save 4 MB in a split. 6 s after the heal the second of hq's two nodes is killed and started again.
An app on it then reads and increments keys that only hq has ever written. In the control hq has a third node.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from contextlib import suppress

from lib.case import CONTROL, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    hq = site("a", 64, 32, 16) if CONTROL else site("a", 64, 32)
    with Sites([hq, site("b", 8, 8)], [radio("ab", rtt=40, mbit=1)]) as mesh:
        mesh.client("a-1").insist("SET", "hq:beds", "7")
        sleep(1)
        mesh.split("b")
        sleep(4)
        mesh.client("a-1").insist("SET", "hq:beds", "8")
        mesh.bulk("a-0", 4000)
        mesh.bulk("b-0", 4000)
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        for do in ("kill", "start"):
            mesh.fault(do, node="a-1")
        started, said = now(), set()
        while now() < started + 60:
            with suppress(OSError):
                app = mesh.client("a-1")
                refusals = {r for r in (app("GET", "hq:beds"), app("INCR", "hq:meals")) if isinstance(r, Refusal)}
                if not refusals:
                    break
                said |= refusals
            sleep(0.1)
        took = now() - started
        return took > 10, f"the node served hq's own keys {took:.0f} s after the restart: {sorted(said)}"


if __name__ == "__main__":
    conclude(test)
