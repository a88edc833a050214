"""A new mesh takes the clock of its first joiner, if that is behind the founder's.

Promise: A45 (a wrong wall clock changes nothing).
Trigger: the founder's clock is right, and the first node that joins is a day behind. Two nodes with right clocks join next.
Cause: of two wall clocks, restart (internal/island/fresh/settle.go) takes the lesser. The host corrects that only after 6 hours.
In the control the slow node joins last.
"""

import time
from pathlib import Path

from lib.byhand import World, judge, settle
from lib.resp import as_map


def test(world: World, control: bool) -> tuple[bool, str]:
    offset = Path(world.dir, "offset")
    offset.write_text("-24h")
    nodes = world.mesh("abcd", "--beacons=false", each={"d" if control else "b": ["--clock-offset-file", str(offset)]}, start=False)
    for count in 2, 4:
        for node in nodes[count - 2 : count]:
            node.start()
        settle(nodes[:count])
    nodes[0].ask("SET", "beds", 1)
    hours = (time.time() - int(as_map(nodes[0].ask("ATOLL.GET", "beds"))["version"][:16], 16) / 1000) / 3600
    return abs(hours) > 1, f"with three right clocks of four, a write is timed {hours:.0f} hours ago"


judge(test)
