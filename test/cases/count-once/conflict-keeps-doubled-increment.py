#!/usr/bin/env python3
"""A counter that loses to a SET is listed with one ID's increment twice, and a restore makes that the value (A28, A39).

Trigger: a mesh splits in three. Two islands run one ATOLL.ONCE DECRBY, the third sets the key, and all heal together. In the control one
island runs it.
Cause: State.counts and State.Uncount (internal/data/record/twins.go) correct only the winner.
Suggested fix: correct losing siblings too before they are archived, or as a conflict is read.
It showed in 2 of 2 runs.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, sleep, within
from lib.resp import as_map
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 16, 16), site("c", 8, 8)], [radio("ab"), radio("ac"), radio("bc")]) as mesh:
        a, b, c = (mesh.client(s + "-0") for s in "abc")
        a.insist("SET", "beds", "40")
        sleep(1)
        mesh.fault("split", sides=[["a"], ["b"], ["c"]])
        for s in "abc":
            mesh.agree(s + "-0", s + "-1")
        b.insist("ATOLL.ONCE", "admit", "DECRBY", "beds", 5)
        if not CONTROL:
            c.insist("ATOLL.ONCE", "admit", "DECRBY", "beds", 5)
        a.insist("SET", "beds", "100")
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        def listed():
            return [as_map(x) for x in a.insist("ATOLL.CONFLICTS", "beds")]
        within(30, lambda: [x["value"] for x in listed()] == ["35"], 1)
        if not (losers := listed()):
            raise SetupError("no conflict is listed")
        a.insist("ATOLL.RESTORE", "beds", losers[0]["version"])
        values, restored = [x["value"] for x in losers], a.insist("GET", "beds")
        return set(values) != {"35"} or restored != "35", f"40 less one DECRBY 5 lost to a SET: expected the conflict 35, got {values}, and a restore gives {restored}"


if __name__ == "__main__":
    conclude(test)
