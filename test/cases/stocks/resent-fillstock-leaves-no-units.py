"""A stock that two islands have filled under one ID ends with no units.

Promise: A28 (a stock command that two islands ran under one ID counts once).
Trigger: both sides of a split run ATOLL.ONCE id ATOLL.FILLSTOCK beds n 10. After the heal the stock can be 0, and a take
gets NOSTOCK. A fix caused it: 0.4.0 gives 10.
Cause: foldStock (internal/data/record/stock_founding.go) voids the later founding, and the correction of twins takes one
run back as well. The case fills one stock in each order. The control uses no ID.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = map(mesh.app, "ns")
    sleep(2)
    mesh.arrange("n", "s")
    for key, apps in ("beds", (north, south)), ("cots", (south, north)):
        for app in apps:
            app(*([] if control else ["ATOLL.ONCE", "filling-of-" + key]), "ATOLL.FILLSTOCK", key, "n", 10)
            sleep(0.1)
    mesh.heal()
    sleep(3)
    totals = north("MGET", "beds", "cots")
    return totals != ["10", "10"], f"two stocks of 10 hold {totals}"


judge(test)
