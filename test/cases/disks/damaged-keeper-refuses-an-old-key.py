#!/usr/bin/env python3
"""A node with a damaged log must serve through the sound keepers that it returns to.

As damaged-log-wedges-island, but the damaged node too must give an old key within 45 s. It refuses,
since it cannot know which keys its lost frame wrote. Any other failure gives no verdict, so that CI does not accept it.
The control leaves the log alone.
"""

from _damaged_log import start_damaged
from lib.case import SetupError, within
from lib.disk import Mesh, main


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    a, c, d = start_damaged(mesh, control)
    if within(45, lambda: all(n.do("GET", "beds") == "12" and n.do("SET", "x", 1) == "OK" for n in (c, d, a))):
        return False, "the island of a, c and d reads and writes"
    old, rest = a.do("GET", "beds"), [n.do("GET", "beds") for n in (c, d)] + [n.do("SET", "x", 1) for n in (c, d, a)]
    if not str(old).startswith("STALE") or rest != ["12", "12", "OK", "OK", "OK"]:
        raise SetupError(f"this is another failure: a gives {old!r}, and the other reads and the writes give {rest}")
    return True, f"45 s after the start, c and d give the key, and a gives {old}"


main(test)
