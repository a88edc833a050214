"""A field that loses to a DEL of its hash is listed with both runs of a resent increment.

Promises: A28 (write-order.md: the merge takes back the other runs' increments, "in conflicts too"), A39.
Trigger: a field is 1. In a split one island deletes the hash, and the two others each run one ATOLL.ONCE HINCRBY of 1000.
The conflict is 2001 for good, and ATOLL.RESTORE would write that. Sometimes 1001 is listed beside it. A string's is 1001.
Likely cause: Head.Lost (internal/data/record/row.go) gives such a loser the era of eraOfLost. Its base then no longer has the digest
that the twins name, so Sibling.lostWith (twins.go) finds neither in it.
In the control only one island runs the ID.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # The feature level rises.
    a("HINCRBY", "meals", "hall", 1)
    mesh.arrange("abc")
    mesh.arrange("a", "b", "c")
    a("DEL", "meals")
    for app in [b] if control else [b, c]:
        app("ATOLL.ONCE", "id", "HINCRBY", "meals", "hall", 1000)
    mesh.heal()
    sleep(8)
    listed = [conflict["value"] for conflict in a.conflicts("meals")]
    return listed != ["1001"], f"1 and one increment of 1000 are listed as {listed}"


judge(test)
