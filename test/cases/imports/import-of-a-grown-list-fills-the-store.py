"""A second import of a large list that has changed at all fills the store, and leaves a blend that no later run mends.

Promise (docs/cli.md): "A key replaces the whole of a present one", "If a run is cut off, run it again"; and the run's own
error, "Running the command again finishes the job".
Steps: a mesh with room for 16 MiB imports a server's list of 10 MB. The server gains one item. Import again, twice, as for the
manual's "last run". The control's server gains none.
Expected: the list of 2,001, or at least the old one untouched and a reason.
Seen: exit 1 each time, the store is full, and the list has about 3,200 items: the old ones, and some of them again, so jobs
are doubled. Its deadline is now in the year 8888.
Cause: shapes.place (gather.go) derives every place from the whole list's digest, so one new item makes all of them new members,
and importer.begin (large.go) checks the room only if the type differs or the key is a stream.
New since 0.6.0, which gives exit 0 and 2,001 items.
"""

from _source import Source
from lib.byhand import World, judge


def test(world: World, control: bool) -> tuple[bool, str]:
    node, source = world.mesh("ab", "--beacons=false", "--max-store-mib", "16")[0], Source(world)
    source.fill([("RPUSH", "jobs", f"{i} " + "x" * 5000) for i in range(2000)])
    node.cli("import", source.url).check_returncode()
    if not control:
        source("RPUSH", "jobs", "one more")
    codes = [node.cli("import", source.url).returncode for _ in range(2)]
    length, ttl = node.ask("LLEN", "jobs"), node.ask("TTL", "jobs")
    sound = ttl == -1 and (length == source("LLEN", "jobs") or length == 2000 and all(codes))
    return not sound, f"exits {codes}; {length} items for the server's {source('LLEN', 'jobs')}, TTL {ttl}"


judge(test)
