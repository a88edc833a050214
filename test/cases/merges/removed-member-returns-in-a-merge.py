"""In a merge, a member that the connection has seen gone is back once it adds another, or RENAMEs a set onto the key (B9, B10, A15).

Trigger: the far site removes a collection's last member in a split. In the merge an app at the host's site sends DEL, reads
the set as empty, adds "new", and reads "new" and "old". After RENAME of a set of one member, the target shows two.
That lasts for the merge, or for the whole split if one cuts it. 0.4.0 has it too.
Cause: an emptied head keeps its live records, and only the removed rows hide the old ones. The host asks for the head alone.
DEL and replaceMembers do nothing to it, and State.WithRows (internal/data/record/head.go) begins the new collection with those
records still live. archiveStrays (internal/island/order/rows.go) gives up unless the key is whole, and nothing waits for that.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        near, far = mesh.client("a-1"), mesh.client("b-1")
        for key in "crew", "shift":
            far.insist("SADD", key, "old")
        mesh.part()
        for key in "crew", "shift":
            far.insist("SREM", key, "old")
        mesh.meet()
        if control:
            mesh.merged()
        commands = "DEL crew", "SMEMBERS crew", "SADD crew new", "SMEMBERS crew", "SADD draft new", "RENAME draft shift", "SMEMBERS shift"
        got = [near.insist(*command.split()) for command in commands]
        return "old" in got[3] + got[6], f"after DEL the set was {got[1]}, and after SADD {got[3]}; the renamed ['new'] was {got[6]}"


run(test)
