"""A written-off site's edit of a hash that was deleted and freed shows in a later hash of that name, with no conflict (A42, A67).

Trigger: the far site edits a hash in a split. The others delete it, write the site off, free the marker, and make the hash anew.
Cause, by reading: a head is judged by the freed deletes only if its key has no sibling (floors.outlived), so the two heads unite.
A row is judged by its own freed time, which its head's delete has not raised.
In the control the hash is not made anew, and the edit is a conflict.
"""

from lib.byhand import World, judge, settle, split
from lib.case import sleep
from lib.resp import Conn
from lib.twosites import part


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false")
    a.ask("HSET", "bed:7", "patient", "ann", "dose", "1")
    settle(nodes)
    part([a, b], [c, d])
    c.ask("HSET", "bed:7", "dose", "far")
    sleep(3)
    a.ask("DEL", "bed:7")
    a.cli("forget", "--lost", "c", "d").check_returncode()
    Conn(a.resp).pipeline([command for i in range(1500) for command in (("SET", i, 1), ("DEL", i))])
    sleep(35)  # until they are freed
    if not control:
        a.ask("HSET", "bed:7", "patient", "bob")
    split()
    settle(nodes)
    sleep(5)
    record, losers = a.ask("HGETALL", "bed:7"), a.ask("ATOLL.CONFLICTS", "bed:7")
    return "far" in record or "far" not in str(losers), f"expected the far edit as a conflict only; the hash is {record}, with {len(losers)} conflicts"


judge(test)
