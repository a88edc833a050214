"""Release 0.6.0 sets a sound log aside as damaged, with confirmed writes in it. After an upgrade they are back.

Steps: as in solo-node-loses-writes-beside-a-merged-queue, on 0.6.0, up to the restart. Then upgrade all nodes, and heal.
Expected: every confirmed note is there.
The control leaves out the EXPIRE.
"""

import os

from _cycles import miss_notes, write_notes_beside_a_merged_queue
from lib.byhand import World, judge, split
from lib.case import need, sleep
from lib.releases import install, release


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", "--solo", binary=release("0.6.0"), each={name: ["--site", name] for name in "abc"})
    confirmed = write_notes_beside_a_merged_queue(nodes, timed=not control)
    set_aside = sum(os.path.exists(f"{node.dir}/damaged-log") for node in nodes)
    need(0, "0.6.0 has set no log aside", lambda: control or set_aside)
    install(world.binary, nodes)
    sleep(4)
    split()
    gone, refused = miss_notes(nodes[0], confirmed)
    return gone + refused > 0, f"{set_aside} logs were set aside; of {len(confirmed)} confirmed notes, {gone} are nil and {refused} refused"


judge(test)
