"""In a merge, a group says that it has no entry, and then gives a new one ahead of those that the same connection added before (B9, A6).

Trigger: one split, in which the far site's app queues 300 small jobs. In the merge it reads the queue, adds a job, and reads again.
XREADGROUP gives nil, though XLEN gives 300. So a worker that drains a queue until nil stops early, and a lone consumer gets one
producer's entries out of order.
Cause: deliverNew (internal/data/stream/groups.go) calls the rows only useful, and preferWhole fetches at most 4 KiB of them.
giveSome then replies as if the group had had all, and undelivered offers a run that waits.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        app = mesh.client("b-1")

        def next_job() -> str | None:
            got = app.insist("XREADGROUP", "GROUP", "crew", "ann", "COUNT", 1, "STREAMS", "jobs", ">")
            return got and got[0][1][0][1][1]

        app.insist("XGROUP", "CREATE", "jobs", "crew", 0, "MKSTREAM")
        mesh.part()
        for n in range(300):
            app.insist("XADD", "jobs", "*", "n", n)
        mesh.meet()
        if control:
            mesh.merged()
        got = [next_job()]
        app.insist("XADD", "jobs", "*", "n", "new")
        got.append(next_job())
        return got != ["0", "1"], f"one connection queued the jobs 0 to 299 and then 'new', and its group's first two reads gave {got}"


run(test)
