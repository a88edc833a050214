#!/usr/bin/env python3
"""A51, O17: ACL has Redis's replies, and `~pattern` "sets the keys to use".

Trigger: `ACL SETUSER default ~beds:* &alerts` is meant to limit that user, and `ACL SETUSER app <pasword` to remove a password, with a slip.
Valkey 9.1 refuses both, to tell the administrator that they do nothing. Atoll answers OK, while `default` keeps every key and
the password still works. The manual states no such difference. There is no fault.
Cause: internal/data/users/rule.go, parse does not look at the user's present rights.
Fix: give Valkey's errors for a pattern after `*`. Since a resent `<password` must stay harmless, refuse it only if the history has no entry of that hash.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control sends `resetkeys` first, and the right password.
"""

from lib.users import admits, must
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    must(a.ask("SET", "patients", "private"))
    must(a.ask("ACL", "SETUSER", "app", "on", ">the-leaked-password", ">the-new-password"))
    removed = a.once("ACL", "SETUSER", "app", "<the-leaked-password" if control else "<the-leaked-pasword")
    limited = a.once("ACL", "SETUSER", "default", *(["resetkeys"] if control else []), "~beds:*")
    works, read = admits(b, "app", "the-leaked-password"), b.once("GET", "patients")
    return removed == "OK" and works or limited == "OK" and read == "private", (
        f"expected an error or an effect; `<password` got {removed[:20]!r} and the password {'works' if works else 'is refused'},"
        f" `default ~beds:*` got {limited[:20]!r} and GET patients gives {read[:7]!r}"
    )


if __name__ == "__main__":
    judge(main)
