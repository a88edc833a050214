#!/usr/bin/env python3
"""A hash field's listed conflict stays when the field loses again.

Promises: B15, A48 ("Later writes to the key leave its history alone"), O33.
Trigger: in one split, the south deletes a hash and counts a new field to 5, while the north counts the same field to 300.
The merge lists 300 as a conflict. In a second split the north adds 1, and the south sets the field. Now only 6 is listed:
the saved 300 is gone from every node. A `restore --overwrite` of the field erases it too (the key "restored").
In the control, the field was set to 0 before the first split.
Cause, by reading: the loser and the winner are both counters on the zero base ("never set"), so groupWithStandIns (record/adopt.go)
folds them into one conflict. The north's host keeps its origin, and its tally began again at 1; mergeTallies keeps only one.
Fix: give a field that is first counted under a new head an era of its own, as is done if its row had a hidden value.
"""

from lib.byhand import World, judge, settle, split
from lib.case import SetupError, sleep
from lib.resp import as_map

KEYS = "recounted", "restored"


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = a, b, c, d = world.mesh("abcd", "--beacons=false", each={n: ["--site", "north"] for n in "cd"})

    def cut() -> None:
        split([a, b], [c, d])
        settle([a, b])
        settle([c, d])

    def heal() -> None:
        split()
        settle(nodes)
        sleep(2)

    def losers() -> dict[str, list[str]]:
        return {key: [as_map(loser)["value"] for loser in a.ask("ATOLL.CONFLICTS", key)] for key in KEYS}

    for key in KEYS:
        a.ask("HSET", key, "water" if control else "name", 0)
    other, _ = world.mesh("ef", "--beacons=false")
    other.ask("HSET", "restored", "water", 100)
    other.cli("backup", "backup.atoll")
    cut()
    for key in KEYS:
        a.ask("DEL", key)
        a.ask("HINCRBY", key, "water", 5)
        c.ask("HINCRBY", key, "water", 300)
    heal()
    if any(listed != ["300"] for listed in losers().values()):
        raise SetupError(f"the first merge listed {losers()}")
    cut()
    for key in KEYS:
        c.ask("HINCRBY", key, "water", 1)
    a.ask("HSET", "recounted", "water", 100)
    heal()
    if a.cli("restore", "backup.atoll", "--overwrite").returncode:
        raise SetupError("the restore failed")
    return any("300" not in listed for listed in losers().values()), f"expected the conflicts 6 and 300 for each key; got {losers()}"


if __name__ == "__main__":
    judge(test)
