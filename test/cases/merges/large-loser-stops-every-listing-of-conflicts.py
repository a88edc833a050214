"""Once a large hash has lost a merge, nobody can list the mesh's conflicts, and that key cannot be inspected, for good (B15, A47, O28).

Trigger: one split. One side loads a hash of 500,000 small fields, and the other deletes the key, so each field is a conflict.
ATOLL.CONFLICTED, ATOLL.CONFLICTS, ATOLL.GET and HTTP's GET of the key then get STALE on an idle node, and so the conflicts of all
other keys cannot be found either. With 130,000 fields each takes over 1 s, and `atoll conflicts` over a minute.
Cause: Inspection.Turn (internal/storage/store/member_conflicts.go) reads the history of every row for a count, a page, or only to
tell that there is one conflict. It keeps no progress between requests, and each has 2.5 s.
The control has 5,000 fields.
"""

from lib.case import need, run, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=2, mbit=200)]) as mesh:
        near, far = mesh.client("a-1"), mesh.client("b-1")
        near.insist("HSET", "people", "first", 1)
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        fields = 5_000 if control else 500_000
        for start in range(0, fields, 500):
            far.insist("HSET", "people", *[word for n in range(start, start + 500) for word in (n, 1)])
        near.insist("DEL", "people")
        near.insist("SET", "beds", 1)
        far.insist("SET", "beds", 2)
        mesh.fault("heal")
        need(200, "the losers were not archived", lambda: int(mesh.info("a-1")["atoll_history"]) >= fields)
        sleep(3)
        got = [near(*words) for words in [("ATOLL.CONFLICTED", 0), ("ATOLL.GET", "people"), ("ATOLL.DUMP", "people")]]
        refusals = [answer for answer in got if isinstance(answer, Refusal)]
        return bool(refusals), f"ATOLL.CONFLICTED, ATOLL.GET and a backup's ATOLL.DUMP got {len(refusals)} refusals on an idle node: {refusals[:1]}"


run(test)
