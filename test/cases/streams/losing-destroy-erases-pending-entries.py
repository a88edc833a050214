"""An XGROUP DESTROY that loses the merge still erases the group's pending entries.

Promises: streams.md (of SETID and DESTROY "the later wins"), A81. The state came with a fix: in 0.4.0 the whole group goes.
Trigger: an entry is pending. In a split the north destroys the group, and later the south moves it by SETID $,
which keeps pending entries. After the merge the group lives and the DESTROY is listed as the loser. But the entry,
which nobody has acknowledged, is neither pending nor ever delivered again.
Cause: DESTROY withdraws the deliveries that it has seen (removeUnder in internal/data/stream/rows.go),
and nothing brings them back when the group's row goes to the other side.
In the control the north does nothing.
"""

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    sleep(3)  # for the feature level to rise
    north("XADD", "jobs", "*", "what", "fire")
    north("XGROUP", "CREATE", "jobs", "g", 0)
    north("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", ">")
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    if not control:
        north("XGROUP", "DESTROY", "jobs", "g")
    sleep(2)
    south("XGROUP", "SETID", "jobs", "g", "$")
    mesh.heal()
    replies = [south.ask("XREADGROUP", "GROUP", "g", "c", "STREAMS", "jobs", start) for start in (0, ">")]
    return "fire" not in str(replies), f"expected the entry to be pending or new; the group gave {replies}"


judge(test)
