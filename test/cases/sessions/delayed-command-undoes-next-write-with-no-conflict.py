"""A delayed command of a closed connection undoes its app's next saved SET or DEL, and no conflict is kept, even at level 2.

Promises: A7, B5, and "keeps what it replaces as a conflict" in docs/internals/write-order.md. A fix caused it; 0.4.0 holds.
Trigger: MULTI, SET a 1, EXPIRE b 1, EXEC is held up by lost packets. The app closes, and saves SET b later on a new connection.
That value expires. Likewise a held MSET brings back a key that the app has deleted since.
Cause: beneathRivals (internal/api/server/beneath.go) runs it last. Sparing keeps only displaced values, and neither a value
that is given a deadline nor a delete.
In the control no packet is lost.
"""

from _held import overtake
from lib.byhand import World, judge
from lib.case import sleep
from lib.twosites import losers


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab", "--beacons=false")[0]
    node.ask("MSET", "b", 0, "d", 0)
    sleep(4)
    overtake(node, ["MULTI", "SET a 1", "EXPIRE b 1", "EXEC"], "SET b later", control)
    overtake(node, ["MSET c 1 d 2"], "DEL d", control)
    b, d = ([node.ask("GET", key), *losers(node, key)] for key in "bd")
    return "later" not in b or None not in d, f"values and conflicts: b {b} (later was saved last), d {d} (it was deleted last)"


judge(test)
