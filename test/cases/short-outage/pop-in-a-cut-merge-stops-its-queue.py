"""One pop in a merge that a split then cuts stops all pops of that queue for the whole split (B12, B16; A3 in spirit).

Trigger: the far site adds a job to two queues in a split. In the merge the near site pops each once: the small one's pop is
saved, and the large one's gets TRYAGAIN. The link fails again. Now both refuse pops, scripts and WATCH until the next heal.
A refused script likewise makes a large hash unreadable. 0.4.0 refuses all three in the merge, and serves them in the split.
Cause: logFetched (internal/island/order/fetches.go) logs the far head, even for a request that is then refused. wholeness
(whole.go) and Gate.LacksRows then call the key parted, even if the fetch has brought every row.
The control sends nothing in the merge.
"""

from lib.merging import Merging
from lib.case import run, sleep
from lib.resp import Refusal


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        near, far = mesh.client("a-1"), mesh.client("b-1")
        far.insist("ZADD", "small", 1, "a", 2, "b", 3, "c")
        for first in range(0, 3000, 500):
            far.insist("ZADD", "large", *[word for i in range(first, first + 500) for word in (i, f"job-{i}")])
            far.insist("HSET", "beds", *[word for i in range(first, first + 500) for word in (f"bed-{i}", 0)])
        mesh.part()
        for command in "ZADD small 9 z", "ZADD large 9999 z", "HSET beds bed-0 1 bed-2000 1":
            far.insist(*command.split())
        mesh.meet()
        if not control:
            near("ZPOPMIN", "small")
            near("ZPOPMIN", "large")
            near("EVAL", "return redis.call('HGET', KEYS[1], 'bed-1')", 1, "beds")
        mesh.split("b")
        sleep(12)
        got = [near("ZPOPMIN", "small"), near("ZPOPMIN", "large"), near("HMGET", "beds", "bed-1", "bed-2")]
        return any(isinstance(reply, Refusal) for reply in got), f"12 s into the split, two pops and an HMGET gave {got}"


run(test)
