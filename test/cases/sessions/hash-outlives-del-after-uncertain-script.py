"""After an uncertain EXPIRE or script, an edit of a hash survives the other side's later DEL as half a record, or drops its deadline.

Promises: A67 ("DEL of a hash beats edits that it has not seen, so that no half of a record is left"), A58.
Trigger: one split, which leaves an EXPIRE or a script on a hash uncertain in the south. The app there then sets one field. 3 s
later the north deletes the hash, as at a logout. After the merge it exists, with that one field. If the north gives it a
deadline instead, it has none after the merge. No conflict lists either.
Cause: Doubted (internal/island/order/floors.go) takes an EXPIRE, and every key of a script, for an overwrite. State.WithRows
(internal/data/record/head.go) then starts a new base. unite beats only bases that the DEL had seen, and prefers no deadline.
Fix: have such a base name the one that it continues, and treat the two as one for writes stamped above the floor.
In the control the uncertain writes are plain HINCRBYs.
"""

from lib.case import SetupError, run, sleep, until
from lib.up import Sites, radio, site

COUNT = "EVAL", "return redis.call('HINCRBY', KEYS[1], 'n', 1)", 1


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", rtt=400)]) as mesh:
        doubted = dict(login=("EXPIRE", "login", 900), cart=(*COUNT, "cart"), visit=(*COUNT, "visit"))
        north, apps = mesh.client("a-0"), {key: mesh.client("b-1") for key in doubted}
        for key, app in apps.items():
            app.insist("HSET", key, "user", "ana", "n", 1)
        sleep(2)
        for key, app in apps.items():
            app.send(("HINCRBY", key, "n", 1) if control else doubted[key])
        mesh.split("b")
        if not all((answer := str(app.reply())).startswith("UNCERTAIN") for app in apps.values()):
            raise SetupError(f"a write got {answer}")
        mesh.agree("b-0", "b-1")
        for key, app in apps.items():
            app.insist("HSET", key, "page", 5)
        sleep(3)
        if [north.insist("DEL", "login", "cart"), north.insist("EXPIRE", "visit", 500)] != [2, 1]:
            raise SetupError("the north lacks the hashes")
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(3)
        left, ttl = [north.insist("HGETALL", key) for key in ("login", "cart")], north.insist("TTL", "visit")
        return any(left) or ttl < 0, f"the deleted hashes are {left}, and the one that was given 500 s has the TTL {ttl}"


run(test)
