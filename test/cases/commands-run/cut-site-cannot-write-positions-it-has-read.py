"""After a thin link fails, a site cannot write its own member of a collection, for the whole split, since it once read a member (B12, B16, A70).

Trigger: over a link too thin for the feed, two crews save their positions by name, and one reads its own back. The link fails.
That crew's next GEOADD gets TRYAGAIN until the link is back, though the site has the state of every row that was ever shown.
Each try holds its connection's other writes for 1 s. An HGET does the same to new fields of its hash. 0.4.0 saves them all.
Cause: usesOtherRows and noteTraces (internal/role/cache/traces.go) take a read of named members, and even a TTL in a
transaction, as showing all rows. And rowFloor counts another row's named write, whose state the node has, against this row.
The control leaves out the reads.
"""

from lib.thinsite import cut_site, insist
from lib.case import run
from lib.resp import Refusal


def test(binary: str, control: bool) -> tuple[bool, str]:
    before = [("GEOADD", "crews", 1, 1, "ana", 1, 1, "bo"), ("HSET", "ward", "beds", 1)]
    writes = [("GEOADD", "crews", 2, 2, "ana"), ("GEOADD", "crews", 2, 2, "bo"), ("HSET", "ward", "beds", 2)]
    reads = [] if control else [("GEOPOS", "crews", "ana"), ("HGET", "ward", "beds")]
    with cut_site(binary, False, before, writes + reads) as (_, app):
        got = [insist(app, "GEOADD", "crews", 3, 3, "ana"), insist(app, "HSET", "ward", "meals", 1), insist(app, "GEOADD", "crews", 4, 4, "ana")]
        return any(isinstance(reply, Refusal) for reply in got), f"expected [0, 1, 0], and got {got}"


run(test)
