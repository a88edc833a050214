#!/usr/bin/env python3
"""`restore --overwrite` keeps each value that it replaces as a conflict, and shows apps no value that nobody wrote.

Promises: O33, B5.
Trigger: plain use. Keys that were hashes in the backup are strings now. The operator restores from a site 60 ms away, while an
app goes round the keys, reading and setting each. The app reads "(being restored)", and its last saved SET of a key ends
neither as the value nor as a conflict. In the control the backup has strings.
Cause: retype (cmd/atoll/bulk/members.go) takes three commands: ATOLL.REPLACE with a placeholder, a bare DEL, and ATOLL.LOAD.
The DEL removes whatever was saved after the first. If the restore is interrupted there, the placeholder stays.
Fix: let ATOLL.LOAD REPLACE archive a value of another type in one write.
"""

import threading

from lib.case import SetupError, sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn, Refusal

KEYS = [f"team:{i}" for i in range(30)]


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    mesh.delay = lambda x, y: 0.03 * ((x in "ab") != (y in "ab"))
    mesh.up()
    for key in KEYS:
        mesh.must("a", *(("SET", key, "old") if control else ("HSET", key, "lead", "Ana")))
    mesh.cli("a", "backup", mesh.dir + "/backup.atoll")
    saved = dict.fromkeys(KEYS, "v0")
    mesh.must("a", "MSET", *(word for pair in saved.items() for word in pair))
    stop, strange = threading.Event(), set[str]()

    def app() -> None:
        conn, turn = Conn(mesh.resp["a"]), 0
        while not stop.wait(0.23):
            turn += 1
            for key, old in zip(KEYS, conn.pipeline([("SET", key, f"v{turn}", "XX", "GET") for key in KEYS])):
                if old is not None and not isinstance(old, Refusal):
                    saved[key] = f"v{turn}"
                    if old != "old" and not old.startswith("v"):
                        strange.add(old)

    thread = threading.Thread(target=app)
    thread.start()
    done = mesh.cli("c", "restore", mesh.dir + "/backup.atoll", "--overwrite")
    stop.set()
    thread.join()
    if done.returncode:
        raise SetupError(done.stderr)
    sleep(1)
    lost = [key for key, value in saved.items() if value not in [mesh.ask("a", "GET", key), *(c["value"] for c in mesh.losers("a", key))]]
    return bool(lost or strange), f"the last saved SET of {len(lost)} of {len(KEYS)} keys is neither value nor conflict; values that nobody wrote: {sorted(strange)}"


if __name__ == "__main__":
    run_threaded(dict(a=("hq", 64), b=("hq", 32), c=("north", 16)), test)
