"""A job that is pushed just after a blocked pop has emptied its list expires by a deadline of the old list.

Promise (docs/merging.md): "A life begins with a SET, or with any write that finds the key missing", and
"lives that began apart keep their own deadlines". So a confirmed push to a missing key, with no deadline, must stay.

Steps, on two sites of two keepers, for each of 10 lists with one job and no deadline:
1. Split the sites.
2. At site a, BLPOP takes the job. Another app sees EXISTS 0, and pushes a new job, which gives 1.
3. At site b, EXPIRE gives the old list 5 s.
4. Heal, after that deadline.

Expected: each list has its new job. Seen: the lists are gone, and ATOLL.CONFLICTS lists none of the new jobs.
With --control the pop is LPOP. bin/atoll-0.6.0 does not have the bug.

Cause: until the receipt, which takes 50 ms or more, an add that finds no key joins the held life (Head.Rejoinable, headWrite.rejoin).
That writes no timer if the life has none here, so the other side's deadline for the old life governs the new job.
"""

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24)], [radio("ab")]) as mesh:
        app, far, keys = mesh.conn("a-0"), mesh.client("b-0"), [f"jobs:{i}" for i in range(10)]
        for key in keys:
            far.insist("RPUSH", key, "old")
        sleep(2)
        mesh.split("b")
        mesh.agree("a-0", "a-1")
        mesh.agree("b-0", "b-1")
        mesh.client("a-0").insist("SET", "ready", 1)
        workers = [mesh.conn("a-0") for _ in keys]
        for key, worker in zip(keys, workers):
            job = worker("LPOP", key) if control else worker("BLPOP", key, 5)[1]
            if (seen := [job, *app.pipeline([("EXISTS", key), ("RPUSH", key, "new"), ("TTL", key)])]) != ["old", 0, 1, -1]:
                raise SetupError(seen)
        for key in keys:
            far.insist("EXPIRE", key, 5)
        sleep(6)
        mesh.fault("heal")
        mesh.agree()
        sleep(5)
        lost = [key for key in keys if far.insist("LRANGE", key, 0, -1) != ["new"]]
        listed = sum("new" in str(far.insist("ATOLL.CONFLICTS", key)) for key in lost)
        return bool(lost), f"{len(lost)} of 10 new jobs are gone after the heal, and {listed} of those are conflicts"


run(test)
