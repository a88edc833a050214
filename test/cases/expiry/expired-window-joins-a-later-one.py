"""A limiter's window that expired in a split is added to one that the other side began later.

Promises: A56, A59. docs/merging.md says that a count which has expired again is left out.
Trigger: in a split the south counts 100 in a window of 1 s, which expires. Seconds later the north begins its own window, with 1.
The merge gives 101.
Cause: both windows are in one era, so the south's marker folds with the north's value, and the later deadline holds.
In the control the south has begun another window, which also expires.
"""

from lib.islands import App, Islands
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")

    def count(app: App, n: int, seconds: int) -> None:
        app("ATOLL.EXEC", 3, "INCRBY", "calls", n, 4, "EXPIRE", "calls", seconds, "NX")

    def window(app: App, n: int) -> None:
        count(app, n, 1)
        need(15, "the key did not expire", lambda: app("EXISTS", "calls") == 0)

    sleep(3)  # The feature level rises.
    window(north, 7)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    window(south, 100)
    if control:
        window(south, 100)
    sleep(4)
    count(north, 1, 900)
    mesh.heal()
    total = south("GET", "calls")
    return total != "1", f"a window of 1, begun 4 s after one of 100 had expired, merged as {total}"


judge(test)
