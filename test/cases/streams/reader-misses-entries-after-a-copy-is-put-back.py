"""XREAD never gives entries that the other side added after it had put back a copy of the stream.

Promise: A76 ("XREAD misses nothing").
Trigger: one split. A stream was copied earlier, and has grown since. On the host's side an app puts the
copy back (COPY REPLACE or RENAME) and adds entries. After the merge XRANGE has them, but a reader
of the other side that always asks with its last ID never gets them.
Cause: copyMembers in internal/island/order/queries.go copies the tail row as it is, so ownEnd in
internal/data/stream/runs.go goes on with the old run and uses its numbers again. graph.missed
compares numbers, and takes the new entries for ones that the reader has had.
Fix: blank the tail row in a copy, as stream.Loaded does for a backup.
It showed in every run. The control does not put the copy back.
"""

from lib.islands import Islands
from lib.byhand import judge


def test(world, control):
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    last, got = "0", []

    def add(app, *values):
        for value in values:
            app("XADD", "log", "*", "v", value)

    def follow():
        nonlocal last
        while reply := south("XREAD", "STREAMS", "log", last):
            last = reply[0][1][-1][0]
            got.extend(fields[1] for _, fields in reply[0][1])

    add(north, "1", "2")
    north("COPY", "log", "spare")
    add(north, "3", "4", "5")
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    if not control:
        north("COPY", "spare", "log", "REPLACE")
    add(north, "n1", "n2")
    add(south, "s1")
    follow()
    mesh.heal()
    add(south, "end")
    follow()
    missed = [fields[1] for _, fields in south("XRANGE", "log", "-", "+") if fields[1] not in got]
    return bool(missed), f"expected the reader to get every entry of XRANGE; it got {got} and missed {missed}"


judge(test)
