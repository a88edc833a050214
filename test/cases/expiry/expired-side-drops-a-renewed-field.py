"""A hash that one side renewed comes back without a field that nobody deleted, and no conflict lists it.

Promises: A57, B5, B15 ("Expiring is not a delete").
Trigger: one split. The south renews a hash. In the north it expires, the app writes one of its
fields again with a short deadline, and that expires too. After the merge the hash is back with
the south's deadline, but lacks that field. Sets and sorted sets lose the member in the same way.
Cause: runOnRow in internal/island/order/rows.go calls tidyRow before a write to a hidden row, even
if the head Awaits it. That replaces the old write for good, and Head.Lost (internal/data/record/row.go)
lists no expired row. The north's own write is then hidden by its second expiry.
Fix: keep an awaited write beside the new one, or archive it so that it is listed if the key returns.
It showed in every run. In the control the north does not write the field again.
"""

from lib.islands import Islands
from lib.byhand import judge
from lib.case import need
from lib.resp import as_map


def test(world, control):
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    north("HSET", "team", "name", "delta", "place", "pier")
    north("EXPIRE", "team", 12)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    need(0, "the hash expired before its renewal", lambda: south("EXPIRE", "team", 1000) == 1)
    need(15, "the hash did not expire", lambda: north("EXISTS", "team") == 0)
    if not control:
        north("HSET", "team", "place", "school")
        north("EXPIRE", "team", 1)
        need(5, "the hash did not expire again", lambda: north("EXISTS", "team") == 0)
    mesh.heal()
    fields, losers = as_map(south("HGETALL", "team")), [c["value"] for c in south.conflicts("team")]
    return "place" not in fields and "pier" not in losers, f"expected a field place, or pier as a conflict; got {fields} and the conflicts {losers}"


judge(test)
