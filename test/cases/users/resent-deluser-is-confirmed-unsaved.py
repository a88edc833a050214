#!/usr/bin/env python3
"""O24, O70: a change of users is confirmed only once it is on two disks.

Trigger: a pair's disks fail for a while (here by a limit on the size of files). ACL DELUSER gets "UNCERTAIN ... it is safe to send again".
Sent again, it gets a normal 0 at once, though the change is on no disk. After a restart the user is back, with all its rights.
Cause: internal/data/users/spread.go, Edit calls done(true) when nothing changes, and edited (table.go) skips a user that is deleted only in memory.
Fix: delete again a user that the table has, though the count leaves it out; or wait for the open passages.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control's disks never fail.
"""

import resource
import signal

from lib.users import admits, must
from lib.byhand import World, judge, settle


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = nodes = world.mesh("ab")
    must(a.ask("ACL", "SETUSER", "leaver", "on", ">a-long-password", "~*", "+@all"))
    for node in [] if control else nodes:
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    answers = [a.once("ACL", "DELUSER", "leaver") for _ in range(2)]
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        node.start()
    settle(nodes)
    back, confirmed = admits(b, "leaver", "a-long-password"), any(isinstance(answer, int) for answer in answers)
    return confirmed and back, (
        f"expected a confirmed delete to last; DELUSER got {[str(answer)[:9] for answer in answers]}, and after a restart the user {'can' if back else 'cannot'} log in"
    )


if __name__ == "__main__":
    judge(main)
