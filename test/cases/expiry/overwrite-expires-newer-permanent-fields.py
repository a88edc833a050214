#!/usr/bin/env python3
"""What `restore --overwrite` takes away must stay as a conflict.

Promises: O33 and B5. The manual now says that such members get the file's deadline, but not that they are kept nowhere.
Trigger: plain use. A hash has a deadline when it is backed up. An app then makes it permanent and adds a field. The restore
gives the whole key the old deadline, and the newer field, which never had one, ends in neither value nor history. The field that
the restore replaced is listed. The control's backup has no deadline. A fix caused it: release 0.4.0 keeps the field.
Cause: loadOps (internal/api/server/members.go) ends REPLACE with an Expire of the whole key, even if that shortens its life.
"""

from lib.byhand import World, judge
from lib.case import SetupError, sleep
from lib.resp import as_map


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab")
    a.ask("HSET", "patient", "state", "draft")
    if not control:
        a.ask("EXPIRE", "patient", 8)
    if (done := a.cli("backup", "file")).returncode:
        raise SetupError(done.stderr)
    a.ask("PERSIST", "patient")
    a.ask("HSET", "patient", "state", "admitted", "allergy", "penicillin")
    if (done := a.cli("restore", "file", "--overwrite")).returncode:
        raise SetupError(done.stderr)
    sleep(9)
    kept = [a.ask("HGET", "patient", "allergy")] + [as_map(e)["value"] for e in a.ask("ATOLL.CONFLICTS", "patient")]
    return "penicillin" not in kept, f"expected the saved 'penicillin' as the value or a conflict; they are {kept}"


if __name__ == "__main__":
    judge(test)
