"""After a thin link fails, XADD misses its connection's own saved entries: MAXLEN does not trim, and an earlier time is accepted (B9, A15, A51, A75).

Trigger: an app adds entries over a link too thin for the feed, which then fails. Its XADD MAXLEN 2 leaves 4 entries for good.
Its XADD 3000-* is saved after its 5000-*, so the log has one writer's entries swapped. A cache that changes sides also fails
to trim. 0.4.0 has it too.
Cause: rowFloor (internal/role/cache/traces.go) exempts every AddEntry, and sequencer.rowsOf (internal/island/order/streams.go)
sets Behind only for a stream that is merging, not for one that is parted.
The control has a link of 40 Mbit/s.
"""

from lib.thinsite import cut_site, merge
from lib.case import run
from lib.resp import Refusal


def test(binary: str, control: bool) -> tuple[bool, str]:
    before = [("XADD", "log", "1000-*", "n", 1), ("XADD", "capped", "*", "n", 1)]
    over_link = [("XADD", "log", "5000-*", "n", 2), ("XADD", "capped", "*", "n", 2), ("XADD", "capped", "*", "n", 3)]
    with cut_site(binary, control, before, over_link) as (mesh, app):
        earlier, trimmed = app("XADD", "log", "3000-*", "n", 3), app("XADD", "capped", "MAXLEN", 2, "*", "n", 4)
        merge(mesh)
        length = app("XLEN", "capped")
        broken = not isinstance(earlier, Refusal) or not isinstance(trimmed, Refusal) and length != 2
        return broken, f"XADD 3000-* after 5000-* gave {earlier!r}; XADD MAXLEN 2 gave {trimmed!r} and left {length} entries"


run(test)
