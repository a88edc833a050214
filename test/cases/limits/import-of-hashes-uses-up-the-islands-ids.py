#!/usr/bin/env python3
"""Apps' safe retries still work after an import or a restore.

Promises: O41 (apps are not starved), B12.
Trigger: plain use. One import of a million small hashes. From about the 860,000th on, every app's ATOLL.ONCE gets
"TRYAGAIN the island can remember no more IDs". That goes on after the import has ended, since IDs are kept for 10 minutes.
The import itself falls back to bare commands, and exits with 0. The control imports as many strings. It takes about 70 s.
Cause: addMembers (cmd/atoll/bulk/members.go) sends an ATOLL.LOAD for each key, and the client (client/do.go:55) wraps
each in an ATOLL.ONCE, although it is harmless to repeat. That is some 20,000 IDs a second, against a budget of 1,300.
"""

from pathlib import Path

from lib.byhand import World, judge
from lib.case import SetupError, sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    mark = "" if control else "hash:beds"
    Path(world.dir, "wards.csv").write_text("key,value,atoll_escape\n" + "".join(f"p:{i},1,{mark}\n" for i in range(1_000_000)))
    if (done := world.run("import", "wards.csv", "--resp", a.addr, timeout=200)).returncode:
        raise SetupError(done.stderr)
    replies = []
    for i in range(20):
        replies.append(b.once("ATOLL.ONCE", f"admit-{i}", "INCR", "admitted"))
        sleep(1)
    refused = sum("no more IDs" in str(reply) for reply in replies)
    return refused > 5, f"in the 20 s after the import, {refused} of 20 safe writes were refused for want of IDs; the last got {replies[-1]!r}"


if __name__ == "__main__":
    judge(test)
