"""A transaction shows half of a transfer, if it reads a key with a command that also writes, such as GETEX or INCRBY.

Promise: A17 ("MGET, a transaction, a backup and an export never show part of a transaction").
Trigger: a split cuts a merge. The south had moved 5 of 100 from depot to tank, and the north had touched tank in the merge.
MULTI, GETEX depot, GETEX tank, EXEC then gives 100 and 5, as does GET beside INCRBY. GETDEL of both takes 105 units out of 100.
Cause: sequencer.readsTorn (internal/island/order/derived.go) looks only at Read, Select and Declare ops. It leaves
out increments, conditions and ops with WantOld, though their replies give the value too.
Fix: judge every op that is not Blind.
The control reads with two GETs, which is refused.
"""

from lib.transfers import CutMerge
from lib.case import SetupError, run


def test(_: str, control: bool) -> tuple[bool, str]:
    with CutMerge() as mesh:
        app = mesh.begin()
        app.insist("SET", "tank", 0, "NX")
        mesh.cut()
        if app("GET", "depot") == "95":
            raise SetupError("the merge ended too soon")
        bodies = ["GET depot, GET tank, INCR audits"] if control else ["GETEX depot EX 600, GETEX tank EX 600", "GET depot, INCRBY tank 0", "GETDEL depot, GETDEL tank"]
        replies = [app.pipeline([c.split() for c in f"MULTI, {body}, EXEC".split(",")])[-1] for body in bodies]
        torn = any(isinstance(reply, list) and sum(map(int, reply[:2])) != 100 for reply in replies)
        return torn, f"of 100 units, the transactions gave {replies}"


run(test)
