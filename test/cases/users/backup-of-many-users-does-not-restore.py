#!/usr/bin/env python3
"""O34, O31, O23: a restore with --users brings the users back, into an old or a new mesh, and there is room for about 300 simple ones.

Trigger: a mesh has 200 users like the manual's example, an administrator, and `default off`. Its backup is restored with --users into a
new mesh. That fails part of the way with "too many users or rules". The rest cannot log in, and since
`default` is restored last, the new mesh has all the data with `default` still on. There is no fault.
Cause: cmd/atoll/bulk/users.go, LoadUsers sends `reset` for each user, and internal/data/users/history.go keeps those revocations
(and the line's `resetchannels` and `-@all`), so a restored user takes far more of the 64 KiB than it did.
Fix: count against the limit only what a user is granted, or send no revocation for a user that the mesh has never had.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control has 100 users.
"""

from lib.users import admits, login, must
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    old = world.mesh("ab")
    must(old[0].ask("SET", "patients", "private"))
    must(old[0].ask("ACL", "SETUSER", "admin", "on", ">a-long-password", "~*", "&*", "+@all"))
    admin, names = login(old[0], "admin", "a-long-password"), [f"display-{i}" for i in range(100 if control else 200)]
    for name in names:
        must(admin("ACL", "SETUSER", name, *"on >a-long-password ~beds:* &* +@read +@pubsub +@connection".split()))
    must(admin("ACL", "SETUSER", "default", "off"))
    with open(world.dir + "/password", "w") as file:
        file.write("a-long-password\n")
    must(old[0].cli("backup", "backup.atoll", "--user", "admin", "--password-file", "password").returncode, 0)
    for node in old:
        node.stop()
    new, _ = world.mesh("cd")
    done = new.cli("restore", "backup.atoll", "--users")
    back = sum(admits(new, name, "a-long-password") for name in names)
    read = new.once("GET", "patients")
    return back < len(names) or read == "private", (
        f"expected {len(names)} users back and default off; restore exits {done.returncode} ({done.stderr.strip()[:70]!r}),"
        f" {back} can log in, and a GET with no login gets {read!r}"
    )


if __name__ == "__main__":
    judge(main)
