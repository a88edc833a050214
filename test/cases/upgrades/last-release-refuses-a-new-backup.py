"""The way back fails, since the last release cannot restore a backup that has a field's count which lost to a DEL.

Trigger: in a split, the north deletes a hash, and the south begins a count in a new field of it.
The merged mesh is backed up, and the file is restored into a new mesh of the last release.
In the control the south sets the field.
"""

from lib.byhand import World, judge
from lib.islands import Islands
from lib.releases import release


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("HSET", "ward", "name", "east")
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    south("HSET" if control else "HINCRBY", "ward", "beds", 4)
    north("DEL", "ward")
    mesh.heal()
    listed = [c["value"] for c in north.conflicts("ward")]
    mesh.nodes[0].cli("backup", "new.atoll").check_returncode()
    old = world.mesh("xy", "--beacons=false", binary=release())[0]
    done = old.cli("restore", "new.atoll")
    return done.returncode != 0 or len(old.ask("ATOLL.CONFLICTS", "ward")) != len(
        listed
    ), f"with the conflicts {listed}: {(done.stdout + done.stderr).strip()!r}"


judge(test)
