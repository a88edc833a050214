#!/usr/bin/env python3
"""The new release's restore must work on a node that has yet to be upgraded, or say what to do.

Promises: O31, O33.
Trigger: the new program's `restore --overwrite` (or `import`) reaches a node of 0.4.0, and a collection in the file is now a
key of another type. It stops half way with a bare "ERR syntax error", at every try. The control uses 0.4.0's own program.
Cause: retype (cmd/atoll/bulk/members.go) adds a version to ATOLL.LOAD, which 0.4.0 does not know, and has no other way.
"""


from lib.byhand import World, judge
from lib.releases import release
from lib.case import SetupError


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", binary=release("0.4.0"))
    a.ask("HSET", "ward", "beds", 12)
    if (done := a.cli("backup", "file")).returncode:
        raise SetupError(done.stderr)
    a.ask("SET", "ward", "closed")
    if not control:
        a.binary = world.binary
    done = a.cli("restore", "file", "--overwrite")
    held = a.once("HGET", "ward", "beds") == "12" or "upgrade" in done.stderr
    return not held, f"expected the hash back, or advice to upgrade; exit {done.returncode}: {(done.stdout + done.stderr).strip()}"


if __name__ == "__main__":
    judge(test)
