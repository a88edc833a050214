"""A saved XADD with an exact MAXLEN leaves entries that its own connection had added and read.

Promise: A51, A6 and A11. Only a trim with `~` may leave extra entries (docs/streams.md), a trim removes what its side had,
and once islands share a host, deletes act on what both saved. A plain XTRIM at the same moment gets TRYAGAIN.
Trigger: one split and heal. The far site's app sends the XADD while the merge runs.
Cause: addition.run (internal/data/stream/entries.go) trims by the rows that the host has so far, and unlike parseTrim it
does not call relyOnAbsence. Nothing trims again after the merge.
Fix: call relyOnAbsence for an exact trim there.
Seen: in 4 of 4 runs. The control waits for the end of the merge.
"""

from lib.merging import Merging
from lib.case import run


def test(_, control):
    with Merging() as mesh:
        app = mesh.client("b-1")
        app.insist("XADD", "positions", "*", "n", 0)
        mesh.part()
        for n in range(1, 10):
            app.insist("XADD", "positions", "*", "n", n)
        mesh.meet()
        if control:
            mesh.merged()
        app.insist("XADD", "positions", "MAXLEN", 3, "*", "n", 10)
        mesh.merged()
        left = [int(fields[1]) for _, fields in app.insist("XRANGE", "positions", "-", "+")]
        return left != [8, 9, 10], f"after XADD MAXLEN 3, expected the entries [8, 9, 10], found {left}"


run(test)
