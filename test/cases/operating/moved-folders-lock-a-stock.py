"""After a polite stop of every node and a move of their folders, a stock refuses takes, and one old folder is unaccounted for.

Promise: a folder that was stopped and only moved leaves no doubt (view/copies.go).
Cause: a node with no heir exited before its folder said that it was stopping. In the control no folder moves.
"""

import os
import shutil

from lib.byhand import World, judge, settle
from lib.case import sleep, within


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc")
    a = nodes[0]
    a.ask("ATOLL.STOCK", "beds", "", 10)
    a.ask("ATOLL.TAKE", "beds", 1)
    sleep(2)
    for node in nodes:
        node.stop()
    for node in nodes:
        if not control:
            os.rename(node.dir, node.dir + "-old")
            shutil.copytree(node.dir + "-old", node.dir)
        node.start()
    settle(nodes)
    taken = within(15, lambda: a.once("ATOLL.TAKE", "beds", 9) == 0)
    return not taken, f"the last 9 beds could be taken: {taken}; unaccounted: {a.status()['unaccounted']}"


judge(test)
