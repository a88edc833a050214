#!/usr/bin/env python3
"""A written-off site that returns must not erase the increments that the rest of the mesh has saved, nor bring deleted ones back.

Promises: A44, A42, B5. The known issue says only that the returning site's own keys go to the history.
Trigger: a split, and `forget --lost` of the far site. The near site deletes a hash whose field was only ever incremented, and lets
a counter of that kind expire. Both are freed, and it counts on them anew. The far site has added to the old counts. When it returns,
the old counts are back, and the near site's new increments are in neither value nor history. The control writes nothing off.
Cause: freedTimes.note (internal/storage/store/freed_times.go) keeps the stamp of the freed marker's base. A value that has ended keeps
its own base, so that is when it began, or 0. Floor.Since (internal/data/record/blank.go) then lets the new blank base absorb the old
one, and mergeTallies takes one origin's old tally for a later stage of its new one.
Suggested fix: for a marker that has ended, note a time above its base, such as the floor's FreesBefore.
Showed: 3 of 3 runs.
"""

from lib.stores import bulk, info, island, losers, same_data
from lib.byhand import judge, split
from lib.case import SetupError, need, sleep


def test(world, control):
    a, b, c, d = nodes = world.mesh("abcd")

    def count(node, by):
        bulk(node, [("HINCRBY", "served", "meals", by), ("INCRBY", "today", by)])

    for _ in range(3):
        count(a, 1)
    same_data(*nodes)
    split([a, b], [c, d])
    island(a, b)
    island(c, d)
    count(c, 20)
    for name in "" if control else "cd":
        if (done := a.cli("forget", "--lost", name)).returncode:
            raise SetupError(done.stderr)
    bulk(a, [("DEL", "served"), ("PEXPIRE", "today", 10)] + [("SET", f"session:{i}", 1, "PX", 10) for i in range(1500)])
    sleep(1)
    if not control:
        need(35, "nothing was freed", lambda: info(a)["tombstones"] == "0")
    count(a, 5000)
    split()
    island(*nodes)
    sleep(4)
    same_data(*nodes)
    values = [a.ask("HGET", "served", "meals"), a.ask("GET", "today")]
    totals = [[value] + [entry["value"] for entry in history] for value, history in zip(values, losers(a, ["served", "today"]))]
    lost = any(all(int(total or 0) < 5000 for total in listed) for listed in totals)
    return lost, f"expected the near site's saved 5000 in a value or conflict; the field has {totals[0]}, and the counter {totals[1]}"


if __name__ == "__main__":
    judge(test)
