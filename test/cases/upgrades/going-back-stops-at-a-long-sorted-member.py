"""Release 0.6.0 cannot restore a backup that has a sorted set's member of over 4 KiB, so there is no way back.

Promise (docs/upgrading.md, Going back): "Release 0.6.0 takes all the data."
Steps: ZADD a member of 5,000 bytes, such as a delayed job, beside other keys. Back up, and restore into a new mesh of 0.6.0.
The control's member has 4,000 bytes.
Expected: all keys. Seen: --dry-run passes, and the restore stops with "field or member too large", names no key, and says that
running it again finishes the job. Keys after that one may be missing.
Cause: 0.7.0 has raised that limit to 64 KiB. Neither the manual nor the backup says so, or which keys stand in the way.
New since 0.6.0, which refuses the ZADD.
"""

from pathlib import Path

from lib.byhand import World, judge
from lib.releases import release


def test(world: World, control: bool) -> tuple[bool, str]:
    node, old = world.mesh("ab", "--beacons=false")[0], world.mesh("cd", "--beacons=false", binary=release("0.6.0"))[0]
    node.ask("ZADD", "delayed", 1, "short", 2, "j" * (4000 if control else 5000))
    node.ask("HSET", "ward", "beds", 12)
    path = str(Path(world.dir, "upgraded.atoll"))
    node.cli("backup", path).check_returncode()
    done = old.cli("restore", path, "--overwrite")
    members = old.ask("ZCARD", "delayed")
    return done.returncode != 0 or members != 2, f"{members} of 2 members; exit {done.returncode}, {done.stderr.strip()!r}"


judge(test)
