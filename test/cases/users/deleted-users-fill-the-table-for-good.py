#!/usr/bin/env python3
"""O23, O27: there is room for about 300 simple users, and atoll.rescue can open a mesh that nobody can log in to.

Trigger: users come and go, one at a time, as volunteers or tablets do. After some hundreds have been deleted, no user can ever be made
again, though ACL USERS lists only two. No command frees the room. A new password for the administrator is refused too, and so is the
manual's rescue command, so a mesh whose administrator is then locked out stays so. There is no fault.
Cause: internal/data/users/table.go, edited counts deleted users against MaxTableBytes, and each keeps seven revocations for ever
(rule.go, Delete).
Fix: keep one entry for a deleted user, leave those out of the limit, and free them once all known nodes have them. Never refuse the rescuer.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. In the control all the users have one name.
"""

from pathlib import Path

from lib.users import login, must
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab")
    must(a.ask("ACL", "SETUSER", "admin", "on", ">a-long-password", "~*", "&*", "+@all"))
    admin = login(a, "admin", "a-long-password")
    must(admin("ACL", "SETUSER", "default", "off"))
    for gone in range(1000):
        name = f"volunteer-{0 if control else gone}"
        if (made := admin("ACL", "SETUSER", name, "on", ">a-long-password", "~beds:*", "+@read")) != "OK":
            break
        must(admin("ACL", "DELUSER", name), 1)
    users = admin("ACL", "USERS")
    old = "a-long-password"
    for month in range(3):
        if (changed := admin("ACL", "SETUSER", "admin", f">password-{month}", "<" + old)) == "OK":
            old = f"password-{month}"
    rescuer = login(a, "atoll.rescue", Path(a.dir, "secret").read_text().strip())
    rescued = rescuer(*"ACL SETUSER default on nopass allkeys allchannels +@all".split())
    return {made, changed, rescued} != {"OK"}, (
        f"expected OK for each; with {gone} users deleted and only {users} left, a new user gets {made[:28]!r},"
        f" a change of password {changed[:28]!r}, and the rescue command {rescued[:28]!r}"
    )


if __name__ == "__main__":
    judge(main)
