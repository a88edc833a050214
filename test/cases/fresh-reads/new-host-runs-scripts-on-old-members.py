"""Just after a thin link fails, pops, scripts and range removals miss the same connection's saved writes, and undo them (B8, B9, A6).

Trigger: a site's link is too thin for the feed. An app there renews a lease with ZADD, cancels a job with ZREM, and sets a count
with HSET. The link fails 3 s later. As soon as the site has a host, the app sweeps old leases, pops a job, and runs a script's
HINCRBY. The sweep removes the renewed lease, the pop gives the cancelled job, and the script counts on the old value.
COPY, ...STORE and a transaction's reads also use the old members. It lasts until the node's gifts have brought the rows.
Cause: rowFloor (internal/role/cache/traces.go) holds an op that picks its own rows only to the collection's trace, which a write
to named members does not leave. The request carries the new head, but not the rows that the node remembers. mayRead
(internal/island/order/whole.go) then lets a parted collection be read as the host has it. A plain read is refused.
The control has a link of 40 Mbit/s.
"""

from lib.thinsite import cut_site, insist, merge
from lib.case import now, run, sleep
from lib.resp import Refusal


def test(binary: str, control: bool) -> tuple[bool, str]:
    before = [("ZADD", "leases", 1, "ana", 9, "bo"), ("ZADD", "jobs", 1, "cancelled", 2, "wanted"), ("HSET", "ward", "meals", 1)]
    over_link = [("ZADD", "leases", 9, "ana"), ("ZREM", "jobs", "cancelled"), ("HSET", "ward", "meals", 50)]
    after = [("ZREMRANGEBYSCORE", "leases", 0, 5), ("ZPOPMIN", "jobs"), ("EVAL", "return redis.call('HINCRBY', KEYS[1], 'meals', 1)", 1, "ward")]
    with cut_site(binary, control, before, over_link, rest=False) as (mesh, app):
        end, got = now() + 5, app.pipeline(after)
        while all(str(answer).startswith("TRYAGAIN") for answer in got) and now() < end:
            sleep(0.02)
            got = app.pipeline(after)
        merge(mesh)
        final = [insist(app, "ZSCORE", "leases", "ana"), insist(app, "HGET", "ward", "meals")]
        right = [0, ["wanted", "2"], 51]
        broken = any(not isinstance(answer, Refusal) and answer != wanted for answer, wanted in zip(got, right))
        return broken, f"expected refusals or {right}, and got {got}; after the merge, the lease and the count are {final}"


run(test)
