"""A score that was dismissed as a conflict becomes the member's value, in a sorted set that was deleted after that.

Promise: A50 (a dismissal "drops the loser", "on every node, for good").
Trigger: a site changes sides in a split. Site c writes a member, and a and b write it later. Site b joins c, and
an operator dismisses c's losing score. Site a then deletes the key. Once all have merged, ZSCORE gives the dismissed score.
Cause: a dismissal only adds an entry to the history (Resolve in internal/data/record/restore.go), so the loser stays
a sibling of its row. When the head hides the winner, Head.Shown in row.go shows that sibling.
Fix: have the dismissal of a row's conflict also write the row without that sibling, as Head.Tidy can.
It showed in every run. In the control site a does not delete the key.
"""

from lib.islands import Islands
from lib.byhand import judge
from lib.case import need


def test(world, control):
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    mesh.arrange("ab", "c")
    c("ZADD", "beds", 999, "pier")
    a("ZADD", "beds", 38, "pier")
    mesh.arrange("ab", "c")
    mesh.arrange("a", "bc")
    need(10, "no conflict was listed", lambda: [x["value"] for x in b.conflicts("beds")] == ["999"])
    need(5, "nothing was dismissed", lambda: b("ATOLL.DISMISS", "beds", b.conflicts("beds")[0]["version"]) == 1)
    if not control:
        a("DEL", "beds")
    mesh.heal()
    score = b("ZSCORE", "beds", "pier")
    return score == "999", f"expected no score or 38, since 999 was dismissed; got {score}"


judge(test)
