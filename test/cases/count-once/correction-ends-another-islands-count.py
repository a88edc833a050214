"""The correction of a resent increment ends a third island's new count, which has no deadline. No conflict lists it.

Promises: B5, B15, A59 (merging.md: "A count that has expired again is left out"), A28.
Trigger: in a split a counter expires in one island, which then counts 20. The two others each run one ATOLL.ONCE INCRBY of 1000 on
the old count, and let it expire too. All three meet at once. The key is then missing, or it is -980. It is a race, so the case tries a few times.
Cause: a correction, or the sweep of expired keys, acted on a state that the merge only passes through. That had the increments and
their deadline but not their end.
In the control the two increments have no ID, so nothing is corrected.
"""

from collections import Counter

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # The feature level rises.
    for attempt in range(7):
        keys = [f"calls:{attempt}:{i}" for i in range(40)]
        for key in keys:
            a("INCR", key)
        mesh.arrange("abc")
        mesh.arrange("a", "b", "c")
        for key in keys:
            a("PEXPIRE", key, 100)
        sleep(1)
        for key in keys:
            a("INCRBY", key, 20)
            for app in b, c:
                app(*([] if control else ["ATOLL.ONCE", key]), "ATOLL.EXEC", 3, "INCRBY", key, 1000, 3, "PEXPIRE", key, 1000)
        sleep(2.5)
        mesh.heal()
        ends = Counter((a("GET", key), len(a.conflicts(key))) for key in keys)
        if any(total != "20" for total, _ in ends):
            return True, f"at try {attempt + 1}, counts of 20 ended as these values and numbers of conflicts: {dict(ends)}"
    return False, "every count of 20 stayed"


judge(test)
