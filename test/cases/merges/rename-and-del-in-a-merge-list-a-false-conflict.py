"""An app that replaces its hash by RENAME in a merge, and then deletes it, gets its own earlier field listed as a conflict, for good (A35).

Trigger: one split. ...STORE, COPY, and a script's HSET after a DEL do as RENAME does. So does a second RENAME without that field.
Cause: replaceMembers (internal/island/order/queries.go) deletes the key first, which empties its head's Live. completeRow
(fetches.go) asks only about records in Live, so the new row never sees the old one. Once both are deleted, Head.Lost
(internal/data/record/row.go) takes them for rivals.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        app = mesh.client("b-1")
        mesh.part()
        app.insist("HSET", "ward", "beds", 1)
        mesh.meet()
        if control:
            mesh.merged()
        app.insist("HSET", "draft", "beds", 2)
        app.insist("RENAME", "draft", "ward")
        app.insist("DEL", "ward")
        mesh.merged()
        conflicts = app.insist("ATOLL.CONFLICTS", "ward")
        return bool(conflicts), f"one connection wrote the hash, and its conflicts are {conflicts}"


run(test)
