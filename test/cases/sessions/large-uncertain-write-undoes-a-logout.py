"""After an uncertain write of 70 keys, a moved session's writes to unrelated keys beat other apps' saved deletes and adds.

Promises: A57 (DEL beats a renewal); DEL of a hash leaves no half of a record; DEL of a set spares adds that it has not seen;
DEL of a missing key beats nothing. A fix caused it; 0.4.0 keeps all four.
Trigger: a session that once used the other site has an uncertain MSET as a split begins, and moves to the next node with its token.
Cause: unnamedDoubt (internal/island/order/claims.go) gives the floor of the keys that a token cannot name to every key, so each is pinned.
In the control the MSET has 60 keys.
"""

from _unanswered import NODES, await_doubt, merge, split_behind
from lib.case import sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    def near(*commands: str) -> list[object]:
        return [mesh.must("a1", *command.split()) for command in commands]

    mesh.up()
    near("SET login ann EX 600", "HSET patient name bo")
    app, moved = Conn(mesh.resp["b1"]), Conn(mesh.resp["b0"])
    app("ATOLL.SESSION", *near("ATOLL.SESSION"))
    sleep(1.5)
    split_behind(mesh, app, "MSET " + " ".join(f"position:{i} 1" for i in range(60 if control else 70)))
    near("ATOLL.EXEC 3 DEL login patient 3 SET order 7 3 SADD crew cy")
    await_doubt(mesh, app)
    moved("ATOLL.SESSION", app("ATOLL.SESSION"))
    answers = [moved(*command.split()) for command in ("EXPIRE login 900", "HSET patient bed 4", "DEL order", "DEL crew")]
    merge(mesh)
    got = near("GET login", "HKEYS patient", "GET order", "SMEMBERS crew")
    return got != [None, [], "7", ["cy"]], f"after the answers {answers}, expected [None, [], '7', ['cy']]; got {got}"


run_threaded(NODES, test)
