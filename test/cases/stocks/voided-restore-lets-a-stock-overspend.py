"""After a merge has taken a restore's units back, a stock that shows 6 grants 10 in the next split.

Promise: A71.
Trigger: a stock has 5 units at a and 5 at c. Site b is cut off, restores it from a backup, and takes 4. After the heal all
nodes show 6, which is right, and nothing is overspent. In a later split a and c each take 5, and the total ends at -4.
0.4.0 grants these too, but there the stock has doubled.
Cause: Ledger.without (internal/data/record/stock_founding.go) leaves b's share at -4, and nothing moves that debt to the other
shares while all are in reach. Each island then checks only its own copy of the total.
The control has no second split.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(2)
    mesh.arrange("ac", "b")
    a("ATOLL.STOCK", "beds", "a", 5, "c", 5)
    for site, command in ("a", "backup"), ("b", "restore"):
        if (done := mesh.of(site)[0].cli(command, "beds.backup")).returncode:
            raise SetupError(done.stderr)
    b("ATOLL.TAKE", "beds", 4)
    mesh.heal()
    sleep(5)
    shown = a("GET", "beds")
    if not control:
        mesh.arrange("ab", "c")
    granted = 4 + sum(5 for app in (a, c) if isinstance(app.ask("ATOLL.TAKE", "beds", 5), int))
    mesh.heal()
    return granted > 10, f"a stock of 10 showed {shown} after the merge, has granted {granted}, and ends at {a('GET', 'beds')}"


judge(test)
