"""A reader whose side has deleted the stream, or let it expire, misses the other side's entries.

Trigger: in a split, the north adds an entry. The south then adds one, reads it, and ends the stream.
After the merge, the south's reader goes on from its last ID. In the control the south uses XDEL.
"""

from lib.byhand import World, judge
from lib.case import sleep
from lib.islands import Islands

ENDS = dict(deleted=("DEL",), expired=("PEXPIRE", 100))


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    mesh.arrange("n", "s")
    last, got = {}, {}
    for key, (verb, *more) in ENDS.items():
        north("XADD", key, "*", "by", "north")
        sleep(0.1)
        south("XADD", key, "*", "by", "south")
        last[key] = south("XREAD", "STREAMS", key, 0)[0][1][-1][0]
        south(*(("XDEL", key, last[key]) if control else (verb, key, *more)))
    sleep(1)
    mesh.heal()
    for key, asked in last.items():
        reply = south("XREAD", "STREAMS", key, asked)
        got[key] = [fields[1] for _, fields in (reply[0][1] if reply else [])]
    return any(entries != ["north"] for entries in got.values()), f"the readers got {got}"


judge(test)
