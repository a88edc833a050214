#!/usr/bin/env python3
"""A written-off site's file is merged, and then the site returns. The hash that it made lasting is gone, with no history.

Promise: "A value that it renewed, and that has expired and been freed elsewhere, goes to the history" (docs/merging.md), and a
carried file is "an ordinary merge" (docs/carrying.md).

Steps: a hash has a deadline. In a split the south makes it last with PERSIST. The north writes the south off, and the hash expires
there. The south's file is carried to the north. Ten seconds later the split heals.

Expected, as in the control: both fields are in the history, or the hash is back.
Seen: the hash is missing on every node and lists no conflict, neither after the file nor after the heal. The south had it until then.
Cause, from the code: only a store that still holds the cells lists them (`noteWiped` in `store/renewed.go`). The north discards the
file's cells, since they are in its floor. It is left with a life that has no row, and drops that again. When the south merges,
`LostToDrop` finds no renewed life in the head, and takes the wipe for a DEL's. If the site never returns, nothing lists them either.
Release 0.6.0 loses them too, and with no file as well.

Usage: FILE ATOLL_BINARY [--control]. In the control no file is carried.
"""

from lib.byhand import World, judge
from lib.case import SetupError, sleep
from lib.islands import Islands


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    mesh.app("n")("HSET", "patient", "name", "ann", "bed", 7)
    mesh.app("n")("EXPIRE", "patient", 20)
    sleep(1)
    mesh.arrange("n", "s")
    if mesh.app("s")("PERSIST", "patient") != 1:
        raise SetupError("the split took too long")
    mesh.of("n")[0].cli("forget", "--lost", "s0", "s1").check_returncode()
    sleep(35)
    if not control:
        mesh.of("s")[0].cli("carry", "out", "stick").check_returncode()
        mesh.of("n")[0].cli("carry", "in", "stick").check_returncode()
    sleep(10)
    before = mesh.app("s")("HLEN", "patient")
    mesh.heal()
    sleep(5)
    app = mesh.app("s")
    shown, listed = app("HLEN", "patient"), len(app.conflicts("patient"))
    return shown + listed < before, f"the south had {before} fields; after the heal {shown} show and {listed} are listed"


judge(test)
