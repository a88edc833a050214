"""While one member of a sorted set is held, its RENAME removes what the other side of a split has added.

Promise (docs/merging.md): after a DEL of a sorted set on one side and an add on the other, "that member stays. The DEL removes only what its
island had", and "RENAME counts as a DEL of its source".

Steps, on two sites of two keepers, for each of 10 sorted sets with the members first and task:
1. Split the sites.
2. At site b, ZADD schedules task again, with a new score.
3. At site a, BZPOPMIN takes first. Another app at once renames the set, or reads and deletes it in a transaction.
4. Heal.

Expected: each set has task, with the new score. Seen: the sets are gone, and the adds are only conflicts.
With --control the pop is ZPOPMIN. bin/atoll-0.6.0 does not have the bug.

Cause: until the receipt, removeAroundHolds writes a tomb for each member in place of a removal in the head.
Such a tomb merges as a ZREM does, so it beats an earlier write that its island never had.
"""

from lib.case import SetupError, run, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24)], [radio("ab")]) as mesh:
        app, far, keys = mesh.conn("a-0"), mesh.client("b-0"), [f"due:{i}" for i in range(10)]
        for key in keys:
            far.insist("ZADD", key, 1, "first", 2, "task")
        sleep(2)
        mesh.split("b")
        mesh.agree("a-0", "a-1")
        mesh.agree("b-0", "b-1")
        mesh.client("a-0").insist("SET", "ready", 1)
        for key in keys:
            far.insist("ZADD", key, 9, "task")
        sleep(1)
        workers = [mesh.conn("a-0") for _ in keys]
        for i, (key, worker) in enumerate(zip(keys, workers)):
            taken = worker("ZPOPMIN", key) if control else worker("BZPOPMIN", key, 5)
            drain = [("RENAME", key, "batch:" + key)] if i % 2 else [("MULTI",), ("ZRANGE", key, 0, -1), ("DEL", key), ("EXEC",)]
            if isinstance(reply := app.pipeline(drain)[-1], Refusal) or "first" not in taken:
                raise SetupError((taken, reply))
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        lost = [key for key in keys if far.insist("ZRANGE", key, 0, -1, "WITHSCORES") != ["task", "9"]]
        listed = sum("task" in str(far.insist("ATOLL.CONFLICTS", key)) for key in lost)
        return bool(lost), f"{len(lost)} of 10 confirmed adds are gone after the heal, and {listed} of those are conflicts"


run(test)
