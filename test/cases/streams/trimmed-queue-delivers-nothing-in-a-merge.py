"""For a whole merge, a group says that it has no new entry, though the same connection has just added some (B9).

Promise: also streams.md ("While a merge is bringing a stream, XADD, XACK and reads of new entries go on").
Trigger: 20 jobs wait in a queue. In a split the far site adds 300 small ones, and trims the queue to 300. In the merge the
near site adds a job and reads, again and again. XREADGROUP gives nil, and no error, until the merge ends.
A fix caused it: 0.4.0 delivers each new job at once (and the trimmed ones too).
Cause: giveSome (internal/data/stream/read.go) stops at maxPassed removed entries, keeps no progress, and replies as if there
were no more. preferWhole fetches only 4 KiB of changes, once.
In the control the far site does not trim.
"""

from lib.merging import Merging
from lib.case import now, run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        near, far = mesh.client("a-1"), mesh.client("b-1")
        far.insist("XGROUP", "CREATE", "jobs", "g", 0, "MKSTREAM")
        for i in range(20):
            far.insist("XADD", "jobs", "*", "old", i)
        mesh.part()
        mesh.bulk("b-1", 2400)
        sleep(3)
        for i in range(300):
            far.insist("XADD", "jobs", "MAXLEN", 1000 if control else 300, "*", "far", i)
        mesh.meet()
        start, empty = now(), []
        while now() < start + 15:
            near.insist("XADD", "jobs", "*", "near", 1)
            if not near.insist("XREADGROUP", "GROUP", "g", "c", "COUNT", 100, "STREAMS", "jobs", ">"):
                empty.append(round(now() - start, 1))
            sleep(0.25)
        return bool(empty), f"{len(empty)} reads gave nil just after a saved XADD, the last at {empty[-1:]} s"


run(test)
