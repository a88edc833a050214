"""After a heal, a pop gives a job that the same connection had added and popped in the split (A11, A70, B9, B10).

Trigger: the far site adds jobs to a sorted set and pops them, in a short split. Its last batches cross a slow link after the heal.
Cause: the host asks which rows the collection has, and then counts it as whole until all those records have come (hasBrought in
internal/island/order/fetches.go). That roster leaves out removed members. A recent gap is filled batch by batch, so a job's add
then arrives ahead of its removal, and the host's index shows it.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import now, run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        far = mesh.client("b-1")
        far.insist("ZADD", "jobs", 99, "keep")
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        mesh.client("a-1").insist("SET", "near", 1)
        for n in range(10):
            far.insist("ZADD", "jobs", 1, f"job{n}")
            mesh.bulk("b-1", 32)
            assert far.insist("ZPOPMIN", "jobs")[0] == f"job{n}"
        mesh.fault("heal")
        mesh.agree()
        if control:
            mesh.merged()
        again, end = [], now() + 3
        while now() < end:
            far.insist("ZADD", "jobs", 2, "new")
            if (job := far.insist("ZPOPMIN", "jobs")[0]) != "new":
                again.append(job)
        return bool(again), f"popped for a second time: {again}"


run(test)
