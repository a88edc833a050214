"""A RENAME or ...STORE in a merge, onto a key that the same app had emptied, lists that app's earlier removal as a conflict (A35).

Trigger: in a split an app removes a hash's last field. In the merge it RENAMEs a hash with that field onto the key.
The value is right, but the field has a conflict for good. 0.4.0 has it too.
Cause: writeMembers (internal/island/order/queries.go) does not mark its steps as unnamed, so completeRow never asks for the
removed row, which no roster has. The new row is then concurrent with the removal, and wins only by its stamp.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        app = mesh.client("b-1")
        app.insist("HSET", "ward", "beds", 1)
        mesh.part()
        app.insist("HDEL", "ward", "beds")
        mesh.meet()
        if control:
            mesh.merged()
        app.insist("HSET", "draft", "beds", 9)
        app.insist("RENAME", "draft", "ward")
        mesh.merged()
        conflicts = app.insist("ATOLL.CONFLICTS", "ward")
        return bool(conflicts), f"one connection wrote the hash, and its conflicts are {conflicts}"


run(test)
