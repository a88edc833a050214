"""On a cache that changes sides, writes to members miss what the same connection has saved or read, and a removal does nothing.

Promises: B9, B10, A15 (a session never misses its own writes), B8.
Trigger: in a split, a cache leaves its site's keepers for the other side. Before that, its app had raised a field to 11 with a
script, read 11 in another with HGET, and added a member with a script. Now HINCRBY 1 gives 2 for both fields. SREM of its own
member gives 0, and the member is still there after the heal. Reads of those keys are rightly refused.
Cause: Front.carry (internal/role/cache/front.go) sends the host only remembered states. A script, a pop or a query names no rows, so
the cache remembers just the head. Front.finish asks mayLackRows only for reads, so the write runs on the old row under the new head.
Fix: refuse a write to a row that is not remembered, if the source lacks records that the remembered head names.
In the control the app names the members in its first writes, and gets 12, 12 and 1.
"""

from lib.case import SetupError, need, run, sleep
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16, 4, 4), site("b", 12, 8)], [radio("ab")]) as mesh:
        need(40, "the mesh did not settle", mesh.settled)
        if mesh.status("a-4")["role"] != "cache":
            raise SetupError("a-4 is no cache")
        app = mesh.client("a-4")
        for command in "HSET own n 1", "HSET seen n 1", "SADD crew ana":
            app.insist(*command.split())
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        mesh.client("a-1").insist("HINCRBY", "seen", "n", 10)
        sleep(0.5)
        if control:
            first = [app.insist(*command.split()) for command in ("HINCRBY own n 10", "HINCRBY seen n 0", "SADD crew bo")]
        else:
            script = "return redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))"
            first = [app.insist("EVAL", script, 1, "own", "HINCRBY", "n", 10), int(app.insist("HGET", "seen", "n")), app.insist("EVAL", script, 1, "crew", "SADD", "bo")]
        if first != [11, 11, 1]:
            raise SetupError(f"the first commands gave {first}")
        mesh.split("b", "a-4")
        mesh.agree("b-0", "b-1", "a-4")
        sleep(4)
        replies = [app(*command.split()) for command in ("HINCRBY own n 1", "HINCRBY seen n 1", "SREM crew bo")]
        mesh.fault("heal")
        mesh.agree()
        sleep(4)
        return 2 in replies or 0 in replies, f"expected 12, 12 and 1, or refusals, and got {replies}; the crew ends as {app.insist('SMEMBERS', 'crew')}"


run(test)
