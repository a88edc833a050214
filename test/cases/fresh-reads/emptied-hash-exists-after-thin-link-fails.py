"""After a thin link fails, a collection that its app has emptied still exists, and one with a deadline takes no member again (B9, A51, A70).

Trigger: over a link too thin for the feed, an app makes a set of one member, and a hash of one field with a deadline. The link
fails. It removes both members. EXISTS gives 1 and SET NX fails, as in 0.4.0. New since then: HSET on that hash gets TRYAGAIN
for the whole split, and WATCH of any collection that the site wrote over the link gets STALE.
Cause: wholeness (internal/island/order/whole.go) and Gate.LacksRows call a collection parted although the node has
the state of every row that its missing records wrote. occupancy is then undecided, and unlessVacant vetoes the write.
The control has a link of 40 Mbit/s.
"""

from lib.thinsite import cut_site, insist, save
from lib.case import run


def test(binary: str, control: bool) -> tuple[bool, str]:
    over_link = [("HSET", "visit", "bed", 1), ("EXPIRE", "visit", 1000), ("SADD", "on duty", "ana"), ("HSET", "ward", "beds", 2)]
    with cut_site(binary, control, [("HSET", "ward", "beds", 1)], over_link) as (_, app):
        save(app, [("HDEL", "visit", "bed"), ("SREM", "on duty", "ana")])
        got = [insist(app, "EXISTS", "on duty"), insist(app, "HSET", "visit", "bed", 2), insist(app, "WATCH", "ward")]
        return got != [0, 1, "OK"], f"expected EXISTS, HSET and WATCH to give [0, 1, 'OK'], and got {got}"


run(test)
