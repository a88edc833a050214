"""A field's windows that began and expired in a split are all added to the other side's renewed count.

Promises: A56, A59. docs/merging.md says that a count which has expired again is left out.
Trigger: the north renews a count of 100, which expires in the south. The south counts 1,000 in each of three windows that expire too,
and then 5. A cache there stops, or a file is carried out, meanwhile. A string merges as 105, and a field and a score with thousands more.
Cause: a window is kept dormant for each parting, and for each expiry while a file may be packed. The renewal brings back all the records
that have expired since, so a row wakes them all. See Head.wakes, in internal/data/record/dormant.go.
In the control no cache stops and no file is made.
"""

from lib.islands import App, Islands, info
from lib.byhand import World, judge
from lib.case import need, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, caches=1)
    keeper, cache = mesh.of("s")[1:]
    north, south = mesh.app("n"), App(keeper)
    keys = "total", "meals", "calls"

    def count(app: App, n: int, ms: int) -> None:
        app("ATOLL.EXEC", 3, "INCRBY", "total", n, 4, "HINCRBY", "meals", "hall", n, 4, "ZINCRBY", "calls", n, "hall")
        for key in keys:
            app("PEXPIRE", key, ms)

    def window() -> None:
        need(15, "the keys did not expire", lambda: south("EXISTS", *keys) == 0)
        count(south, 1000, 300)

    sleep(3)  # The feature level rises.
    count(north, 100, 12_000)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    count(north, 0, 900_000)
    window()
    if not control:
        cache.stop()
        need(15, "the cache did not leave", lambda: info(keeper).get("members") == "2")
    window()
    if not control:
        cache.start()
        keeper.cli("carry", "out", "south.carry").check_returncode()
    window()
    sleep(1)
    count(south, 5, 900_000)
    mesh.heal()
    totals = south("GET", "total"), south("HGET", "meals", "hall"), south("ZSCORE", "calls", "hall")
    return any(int(total) >= 1000 for total in totals), f"a string, a field and a score of 100 and 5 merged as {totals}"


judge(test)
