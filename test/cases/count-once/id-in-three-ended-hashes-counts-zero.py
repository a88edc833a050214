"""An ID that three islands have run counts in none, if one island's count has expired or was deleted.

Usage: FILE ATOLL_BINARY [--control]

Promises: A28 (an ID counts once after the merge), A36.
Trigger: three islands run one ATOLL.ONCE HINCRBY, and the hash then ends in one of them. It is a race in a small merge, so there are three.
Cause: a correction rests on a field whose head has yet to come.
In the control only one island runs the IDs.
"""

from collections import Counter

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep

ENDS = {"expires": ["PEXPIRE", 300], "deleted": ["DEL"]}


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    apps = {site: mesh.app(site) for site in "abc"}
    sleep(3)  # The feature level rises.
    totals: Counter[tuple[str, str]] = Counter()
    for merge in range(3):
        mesh.arrange("a", "b", "c")
        keys = [(f"{merge}:{end}:{order}:{i}", end, order) for i in range(3) for end in ENDS for order in ("cab", "abc")]
        for key, end, order in keys:
            for site in "a" if control else order:
                apps[site]("ATOLL.ONCE", key, "HINCRBY", key, "f", 5)
            apps["c"]("HINCRBY", key, "f", 100)
            apps["c"](ENDS[end][0], key, *ENDS[end][1:])
        sleep(2)
        mesh.heal()
        sleep(3)
        totals.update((end, apps["a"]("HGET", key, "f")) for key, end, _ in keys)
    return any(total != "5" for _, total in totals), f"expected 5 in each hash; got {dict(totals)}"


judge(test)
