"""A transaction that writes still shows half of a transfer, if one of its keys was renamed or copied during the merge.

Promise: A17 (a transaction never shows part of another, or what built on a part).
Trigger: the south has moved 5 of 100 from depot to tank. Before the merge brings that, the north runs RENAME tank spare.
A second split cuts the merge. MULTI, GETDEL depot, GETDEL spare, EXEC then takes 105 units out of 100. 0.4.0 does so too.
Cause: tellsTorn (internal/island/order/ties.go) asks Lacks only for the ties that touch the key itself. Borrowed ties
touch other keys, so it finds none. Only Tear.Add, which serves pure reads, knows of BorrowedTies.
The control reads with two GETs, which is refused.
"""

from lib.transfers import CutMerge
from lib.case import SetupError, run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with CutMerge() as mesh:
        app = mesh.begin()
        app.insist("RENAME", "tank", "spare")
        sleep(2)  # The list of the south's changed keys arrives.
        mesh.cut()
        if app("GET", "depot") == "95":
            raise SetupError("the merge ended too soon")
        bodies = ["GET depot, GET spare, INCR audits"] if control else ["GET depot, INCRBY spare 0", "GETDEL depot, GETDEL spare"]
        replies = [app.pipeline([c.split() for c in f"MULTI, {body}, EXEC".split(",")])[-1] for body in bodies]
        torn = any(isinstance(reply, list) and sum(map(int, reply[:2])) != 100 for reply in replies)
        return torn, f"of 100 units, the transactions gave {replies}"


run(test)
