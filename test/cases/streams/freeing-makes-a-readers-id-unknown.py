"""Once a deleted stream's names are freed, a reader that had reached its end gets an error for its last ID.

Trigger: in a split, the north adds an entry, reads it and deletes the stream, and the south adds one before and one after.
The same is done with no split, on another stream. Then enough keys are deleted for freeing to start.
In the control nothing is freed.
"""

from lib.byhand import World, judge
from lib.case import need, sleep
from lib.islands import Islands, info
from lib.resp import Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    last = {}
    mesh.arrange("n", "s")
    south("XADD", "split", "*", "by", "south")
    for key in "split", "whole":
        north("XADD", key, "*", "by", "north")
        last[key] = north("XREAD", "STREAMS", key, 0)[0][1][-1][0]
        north("DEL", key)
    south("XADD", "split", "*", "by", "south again")
    mesh.heal()
    south("XADD", "whole", "*", "by", "south")
    if not control:
        north.conn.pipeline([words for i in range(1200) for words in [("SET", i, 1), ("DEL", i)]])
        need(60, "nothing was freed", lambda: all(int(info(node)["tombstones"]) < 100 for node in mesh.nodes))
    sleep(2.2)
    replies = {key: north.ask("XREAD", "STREAMS", key, id) for key, id in last.items()}
    got = {key: reply[:50] if isinstance(reply, Refusal) else [fields[1] for _, fields in reply[0][1]] for key, reply in replies.items()}
    return got != dict(split=["south", "south again"], whole=["south"]), f"the readers got {got}"


judge(test)
