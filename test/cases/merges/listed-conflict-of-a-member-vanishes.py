"""A member's listed conflict vanishes when a third island's DEL of the collection is merged.

Promises: A48, B15 ("Later writes to the key, even DEL, leave its history alone"; docs/internals/data.md:
"A loser stays listed even if a later merge brings a write that had seen it and replaced it").
Trigger: a site changes sides in a split. Sites a and b write a member, and c writes it later. Site b joins c, where
the first value is listed as a conflict. Site a deletes the key. Once all have merged, no node lists that conflict.
A string's stays, and so does a member's after HDEL or ZREM.
Cause: the join in internal/storage/store/store.go gives catchOrphans only s.shown(key, before). If the merge has
brought the head before the row, the head hides the loser, so it is not caught when the row's end replaces it.
Fix: catch a row's losers in followHead, as the head hides them, or judge the whole row in catchOrphans.
It showed in every run. The control removes the member by name.
"""

from lib.islands import Islands
from lib.byhand import judge
from lib.case import need, sleep


def test(world, control):
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")

    def losers():
        return [conflict["value"] for conflict in b.conflicts("beds")]

    a("ZADD", "beds", 5, "school")
    mesh.arrange("abc")
    mesh.arrange("ab", "c")
    a("ZADD", "beds", 35, "pier")
    c("ZADD", "beds", 38, "pier")
    mesh.arrange("ab", "c")
    mesh.arrange("a", "bc")
    need(10, "no conflict was listed", lambda: losers() == ["35"])
    a(*(("ZREM", "beds", "pier") if control else ("DEL", "beds")))
    a("ZADD", "beds", 7, "hall")
    sleep(5)
    mesh.heal()
    return "35" not in losers(), f"expected the conflict 35 to stay listed; got {losers()}"


judge(test)
