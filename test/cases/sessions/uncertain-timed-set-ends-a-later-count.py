"""An uncertain SET with a deadline ends an increment that its session saved after that deadline.

Promise: A7; a deadline from before the floor ends no increment that was made after it had passed. 0.4.0 has this too.
Trigger: one split leaves SET tries 0 EX 2 uncertain. Over 2 s later the app saves INCRBY tries 5. That leaves 5, whether or not
the SET ran. After the merge the key is gone, and 5 is only a conflict.
Cause: prolong (internal/data/record/doubted_deadline.go) spares a count only from a dated timer on its own base. A SET makes
another base, with an undated timer, and carry adds the count to that ended value.
In the control the SET has no deadline.
"""

from _unanswered import NODES, await_doubt, merge, split_behind
from lib.case import SetupError, sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    mesh.up()
    app = Conn(mesh.resp["b1"])
    sleep(1.5)
    split_behind(mesh, app, "SET tries 0" if control else "SET tries 0 EX 2")
    await_doubt(mesh, app)
    sleep(3)
    if (answer := app("INCRBY", "tries", 5)) != 5:
        raise SetupError(f"the increment got {answer}")
    merge(mesh)
    got = mesh.must("a1", "GET", "tries")
    return got != "5", f"expected the saved count, 5; got {got}"


run_threaded(NODES, test)
