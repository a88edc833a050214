"""A saved SADD, ZADD or XADD ends neither in the value nor in the history when three islands merge.

Promises: B5, B15, A59 (a write past a deadline that only the other side knew goes to the history), A68, A75.
Trigger: one split into three. Site a deletes a collection, b lets it expire, and c, which knows of neither,
adds to it after that deadline. If a and b meet before c joins, the key is gone and no conflict lists c's add.
Without the delete it is listed, and without the deadline it stays.
Cause: unite in internal/data/record/head.go gives the winner the base of a's DEL and the deadline of the others' base.
countedPast in expiry.go looks only at siblings with the winner's base, so End takes this for an expiry that all knew of.
Fix: have countedPast look at every sibling that unite has joined.
It showed in every run. In the control site a does not delete.
"""

from lib.islands import Islands
from lib.byhand import judge
from lib.case import need, sleep

ADD = {"set": ("SADD", "set"), "zset": ("ZADD", "zset", 1), "stream": ("XADD", "stream", "*", "what")}
READ = {"set": ("SMEMBERS", "set"), "zset": ("ZRANGE", "zset", 0, -1), "stream": ("XRANGE", "stream", "-", "+")}


def test(world, control):
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    for add in ADD.values():
        a(*add, "old")
    mesh.arrange("abc")
    mesh.arrange("a", "b", "c")
    if not control:
        a("DEL", *ADD)
    for key in ADD:
        b("EXPIRE", key, 1)
    need(5, "the keys did not expire", lambda: b("EXISTS", *ADD) == 0)
    sleep(1)
    for add in ADD.values():
        c(*add, "saved")
    mesh.arrange("ab", "c")
    mesh.heal()
    lost = [key for key in ADD if "saved" not in str([c(*READ[key]), c.conflicts(key)])]
    return bool(lost), f"expected each saved add in the value or the history; it is in neither for {lost}"


judge(test)
