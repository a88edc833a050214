"""MGET shows half of a transfer, if one of its keys was copied during a merge.

Promise: A17 (MGET never shows part of a transaction, or what built on a part).
Trigger: a split and its heal. The south has moved 5 of 100 from depot to tank. Before the merge brings that, the north runs
COPY tank spare. MGET depot spare then gives 100 and 5, until the merge ends or, after a second split, for as long as that lasts.
RENAME does the same, and so does a script that sets one key from another.
Cause: the host fetches the source's state ahead of the merge, but sequencer.copy (internal/island/order/derived.go) takes only
its value and deadline. State.tiesAfter (internal/data/record/tie.go) passes on only the ties of the key that is written.
Fix: give a Derived write the ties of every key that its request has read.
The control reads the source in place of the copy, which is refused.
"""

from lib.transfers import CutMerge
from lib.case import SetupError, run


def test(_: str, control: bool) -> tuple[bool, str]:
    with CutMerge() as mesh:
        app = mesh.begin()
        app.insist("COPY", "tank", "spare")
        read = "MGET", "depot", "tank" if control else "spare"
        replies = [app(*read)]
        mesh.cut()
        replies.append(app(*read))
        if app("GET", "depot") == "95":
            raise SetupError("the merge ended too soon")
        torn = any(isinstance(reply, list) and sum(map(int, reply)) != 100 for reply in replies)
        return torn, f"of 100 units, {' '.join(read)} gave {replies[0]!s:.20} in the merge and {replies[1]!s:.20} after a second split"


run(test)
