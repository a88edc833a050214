"""A node that is cut off shows the members of the collections that it has, to a user who may read them.

Trigger: a keeper is left alone, and later restarts alone. ATOLL.PEEK gave only the type of a hash, a set or a sorted set.
In the control the other nodes stay up.
"""

from signal import SIGKILL

from lib.byhand import World, judge, settle
from lib.case import sleep, until
from lib.resp import Conn, Refusal, as_map


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", "--beacons=false")
    app = Conn(nodes[2].resp)
    app("HSET", "patient", "blood", "O", "name", "Ada")
    app("SADD", "teams", "red")
    app("ZADD", "queue", 2.5, "late", 1, "early")
    for start in 0, 600:
        app("SADD", "many", *(f"{i:04}" for i in range(start, start + 600)))
    for i in range(40):
        app("HSET", "photos", f"{i:02}", "x" * 30_000)
    app("ACL", "SETUSER", "clerk", "on", ">a-long-password-4711", "~*", "+get")
    settle(nodes)
    sleep(1)
    wrong = []

    def look(when: str) -> None:
        admin, clerk = Conn(nodes[2].resp), Conn(nodes[2].resp)
        for key, want in dict(patient=["blood", "O", "name", "Ada"], teams=["red", ""], queue=["early", "1", "late", "2.5"]).items():
            if (got := as_map(admin("ATOLL.PEEK", key))).get("members") != want or got["size"] != len(want) // 2:
                wrong.append(f"{when}, {key}: {got}")
        for key, size, shown in ("many", 1200, 1000), ("photos", 40, 15):
            if ((got := as_map(admin("ATOLL.PEEK", key))).get("size"), len(got.get("members", [])) // 2) != (size, shown):
                wrong.append(f"{when}, {key}: {str(got)[:80]}")
        clerk("AUTH", "clerk", "a-long-password-4711")
        if as_map(clerk("ATOLL.PEEK", "patient")).keys() != {"value", "type", "age_ms"}:
            wrong.append(f"{when}, a user who may only GET saw members")

    if not control:
        for node in nodes[:2]:
            node.stop(SIGKILL)
        until("refusal", lambda: isinstance(app("GET", "k"), Refusal))
    look("alone")
    if not control:
        nodes[2].stop(SIGKILL)
        nodes[2].start()
        sleep(4)
        look("after a restart")
    return bool(wrong), "; ".join(wrong) or "it showed the members of each"


judge(test)
