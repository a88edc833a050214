"""An earlier XGROUP DESTROY or DELCONSUMER beats the other side's later CREATE or claim, and no conflict lists the loser.

Promises: A81 ("the later claim wins"), A37, B5, B15.
Trigger: one split. (1) The north destroys a group. Later the south destroys it, creates it anew and reads.
After the merge the new group is gone with its pending entries, and its consumers get NOGROUP.
(2) The north removes a dead consumer. Later the south claims that consumer's entry. After the
merge the entry is pending for nobody, was never acknowledged, and is never delivered again.
Cause: withoutNeedless in internal/data/record/row.go lets any delete of a stream's row beat any value, whatever
their times, and lists no loser. That suits XDEL and XACK, but these rows can be written again.
Fix: let the later write win on a group's and a consumer's rows, and tell an XACK from other removals of a delivery.
It showed in every run. In the control the north does nothing.
"""

from lib.islands import Islands
from lib.byhand import judge
from lib.case import sleep


def test(world, control):
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    for key in "remade", "claimed":
        entry = north("XADD", key, "*", "what", "fire")
        north("XGROUP", "CREATE", key, "g", 0)
    north("XREADGROUP", "GROUP", "g", "dead", "STREAMS", "claimed", ">")
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    if not control:
        north("XGROUP", "DESTROY", "remade", "g")
        north("XGROUP", "DELCONSUMER", "claimed", "g", "dead")
    sleep(2)
    south("XGROUP", "DESTROY", "remade", "g")
    south("XGROUP", "CREATE", "remade", "g", 0)
    south("XREADGROUP", "GROUP", "g", "live", "STREAMS", "remade", ">")
    south("XCLAIM", "claimed", "g", "live", 0, entry)
    mesh.heal()
    groups, pending = len(south("XINFO", "GROUPS", "remade")), south("XPENDING", "claimed", "g")[0]
    listed = [len(south.conflicts(key)) for key in ("remade", "claimed")]
    broken = groups + listed[0] == 0 or pending + listed[1] == 0
    return broken, f"expected 1 group and 1 pending entry, or conflicts; got {groups} groups, {pending} pending and {sum(listed)} conflicts"


judge(test)
