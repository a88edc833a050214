"""An increment that two islands ran under one ID counts twice for good, if a third counted on from a run that a DEL hides.

Promise: A28.
Trigger: islands ac and b each run ATOLL.ONCE id ZINCRBY tally 10 m. Then a and c part: c adds 1, and a deletes the key.
a meets b, and then c. The score is 21, though only 11 was ever added. A fix caused it; 0.4.0 gives 1.
Cause: hidesWrite (internal/storage/store/twins.go) drops a twin whose own record the head hides. But c's later write is
shown, and its tallies include that twin's amount.
The control leaves out the DEL.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import within


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    a("ZADD", "tally", 1, "other")
    mesh.arrange("ac", "b")
    for app in a, b:
        app("ATOLL.ONCE", "delivery-0000001", "ZINCRBY", "tally", 10, "m")
    mesh.arrange("ac", "b")
    mesh.arrange("a", "b", "c")
    c("ZINCRBY", "tally", 1, "m")
    if not control:
        a("DEL", "tally")
    mesh.arrange("ab", "c")
    mesh.heal()
    held = within(10, lambda: a("ZSCORE", "tally", "m") in ("1", "11"))
    return not held, f"after increments of 10 and 1 the score is {a('ZSCORE', 'tally', 'm')}"


judge(test)
