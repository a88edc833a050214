#!/usr/bin/env python3
"""O18: command rules bind.

Trigger: a user is given `+@read +@write -@hash -@stream`, which in Redis keeps it from the contents of any hash or stream. HGETALL and HSET get
NOPERM, but `atoll export` as that user prints the hash and the stream, and ATOLL.LOAD changes a field. In the same way ATOLL.DUMP,
ATOLL.REPLACE, ATOLL.FILL and the UNTIL forms pass `-@string`. Key patterns still bind. There is no fault.
Cause: internal/api/server/rights.go, groups puts these commands only in @read or @write.
Fix: put the string forms in @string, and check ATOLL.MEMBERSAT and ATOLL.LOAD against the category of the type that they name.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control also revokes those two commands by name.
"""

from pathlib import Path

from lib.users import login, must
from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    a.ask("HSET", "patient:1", "name", "private-field")
    a.ask("XADD", "reports", "*", "what", "private-entry")
    by_name = ["-atoll.membersat", "-atoll.load"] if control else []
    must(a.ask("ACL", "SETUSER", "app", *"on >a-long-password ~* +@read +@write -@hash -@stream".split(), *by_name))
    app = login(b, "app", "a-long-password")
    for command in ("HGETALL", "patient:1"), ("HSET", "patient:1", "name", "x"), ("XRANGE", "reports", "-", "+"):
        must(app(*command)[:6], "NOPERM")
    Path(world.dir, "password").touch(0o600)
    Path(world.dir, "password").write_text("a-long-password\n")
    b.cli("export", "all.jsonl", "--user", "app", "--password-file", "password")
    exported = "".join(path.read_text() for path in Path(world.dir).glob("all.jsonl"))
    seen = [word for word in ("private-field", "private-entry") if word in exported]
    app("ATOLL.LOAD", "patient:1", "hash", "SET", 0, "name", "changed")
    name = a.ask("HGET", "patient:1", "name")
    return bool(seen) or name == "changed", f"expected a user with -@hash -@stream to read and write neither; its export has {seen}, and the field is now {name!r}"


if __name__ == "__main__":
    judge(main)
