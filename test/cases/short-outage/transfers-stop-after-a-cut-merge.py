"""After a split cuts a merge, a transfer by increments is refused for as long as the split lasts.

Promises: B12, B16 and A63 (both sides' transfers by increments all count).
Trigger: the south has moved 5 from depot to tank. During the merge the north moves 1 from tank to truck, and the link drops again.
Each MULTI of DECRBY depot and INCRBY tank then gets TRYAGAIN until the link is back. A fix caused it: 0.4.0 saves it.
Cause: tells (internal/island/order/ties.go) counts every increment as a read, so tellsTorn refuses the transaction.
Neither the manual nor the known issues say that increments can be refused for a whole split.
The control leaves out the transfer during the merge.
"""

from lib.transfers import CutMerge
from lib.case import SetupError, now, run, sleep
from lib.up import Client


def transfer(app: Client, source: str, target: str) -> object:
    end = now() + 12
    while True:
        reply = app.pipeline([["MULTI"], ["DECRBY", source, 1], ["INCRBY", target, 1], ["EXEC"]])[-1]
        if not str(reply).startswith("TRYAGAIN") or now() > end:
            return reply
        sleep(0.2)


def test(_: str, control: bool) -> tuple[bool, str]:
    with CutMerge() as mesh:
        app = mesh.begin()
        if not control and not isinstance(first := transfer(app, "tank", "truck"), list):
            raise SetupError(str(first))
        mesh.cut()
        if app("GET", "depot") == "95":
            raise SetupError("the merge ended too soon")
        reply = transfer(app, "depot", "tank")
        return not isinstance(reply, list), f"a transfer that was tried for up to 12 s gave {reply}"


run(test)
