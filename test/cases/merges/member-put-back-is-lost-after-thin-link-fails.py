"""After a thin link fails, writes to members miss the same connection's saved pops and scripts, and a job is lost (B8, B9, A15).

Trigger: a site's link is too thin for the feed. An app there saves an SPOP, a ZPOPMIN and a script's HINCRBY. The link
fails 3 s later, and the site elects a host. On the same connection the app puts the job back with ZADD NX. That answers 0,
as if the job were still there. After the merge the job is in neither the sorted set nor its history. SADD of the popped
member also answers 0, and HINCRBY gives the number that the script gave. A RENAME of a hash is missed in the same way.
Cause: internal/role/cache/saved.go, noteSaved, and front.go, remember, keep only the states of a job's own keys. The rows
that a pop, a script or a RENAME changed are not among them. So carry brings the new head to the site's host without
those rows, and a write to a named member runs on the old row. Reads and pops notice that the head is ahead of its rows
(select.go, withFound), and are refused. Named writes have no such check.
Fix: refuse a write to a named member whose answer or effect depends on its row, while the head rests on records that the
host lacks and the row did not come along. Or return the changed rows with the answer, so that they are carried.
Seen: 4 of 4 runs; control 0 of 1. The control has a link of 40 Mbit/s.
"""

from lib.thinsite import cut_site, insist, merge
from lib.case import run
from lib.resp import Refusal


def test(binary, control):
    before = [("SADD", "free", "bed-1"), ("ZADD", "jobs", 1, "job-1", 2, "job-2"), ("HSET", "ward", "meals", 1)]
    over_link = [("SPOP", "free"), ("ZPOPMIN", "jobs"), ("EVAL", "return redis.call('HINCRBY', KEYS[1], 'meals', 1)", 1, "ward")]
    with cut_site(binary, control, before, over_link) as (mesh, app):
        got = [insist(app, "SADD", "free", "bed-1"), insist(app, "ZADD", "jobs", "NX", 1, "job-1"), insist(app, "HINCRBY", "ward", "meals", 1)]
        merge(mesh)
        final = [insist(app, "SISMEMBER", "free", "bed-1"), insist(app, "ZSCORE", "jobs", "job-1"), insist(app, "HGET", "ward", "meals")]
        losers = [len(insist(app, "ATOLL.CONFLICTS", key)) for key in ("free", "jobs")]
        right = (1, 1), (1, "1"), (3, "3")
        broken = any(not isinstance(seen[0], Refusal) and seen != wanted for seen, wanted in zip(zip(got, final), right))
        return broken, f"expected SADD, ZADD NX and HINCRBY to be refused, or to answer [1, 1, 3] and leave [1, '1', '3']; they answered {got} and left {final}, with {losers} conflicts"


run(test)
