"""A hash or set that one side renewed ends in neither value nor history, if the other side SETs the key after it expired there.

Promises: A69 (of two types the later wins, "and each losing member is a conflict"), A57 ("Expiring is not a delete"), B5, B15.
Trigger: one split. The south makes a hash and a set permanent. In the north they expire, and SET NX takes the free names.
After the merge the strings win, and no conflict lists a member. A string that is renewed in the same way is listed.
Cause: State.apply (internal/data/record/state.go) calls clear (head.go) for a SET over a head that has ended. clear returns
the expired records among the deleted ones, so Head.Lost (row.go) takes the rows for ones that the SET had seen and removed.
Fix: keep expired records apart from deleted ones in a string, and list their rows if a losing head still shows them.
In the control the north takes the names with INCR, and all members are listed.
"""

from lib.case import SetupError, now, run, sleep, until
from lib.resp import as_map
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        north, south, keys = mesh.client("a-1"), mesh.client("b-1"), ("crew", "tags")
        north.insist("HSET", "crew", "lead", "ana", "radio", 4)
        north.insist("SADD", "tags", "red", "blue")
        for key in keys:
            south.insist("PEXPIRE", key, 8000)
        due = now() + 8.3
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        if [south.insist("PERSIST", key) for key in keys] != [1, 1]:
            raise SetupError("the renewals came too late")
        sleep(max(0, due - now()))
        if not all([north.insist(*(("INCR", key) if control else ("SET", key, 1, "NX"))) for key in keys]):
            raise SetupError("the keys had not expired")
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(4)
        kinds = [south.insist("TYPE", key) for key in keys]
        listed = [sorted(as_map(c)["member"] for c in south.insist("ATOLL.CONFLICTS", key)) for key in keys]
        lost = any(kind == "string" and len(members) < 2 for kind, members in zip(kinds, listed))
        return lost, f"each renewed key had two members; the keys are now {kinds}, and the conflicts list {listed}"


run(test)
