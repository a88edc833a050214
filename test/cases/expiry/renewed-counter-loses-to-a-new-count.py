"""A counter that one side has made lasting loses to the other side's count after its expiry, and ends with that side's deadline.

Promises: A57 (a renewed key is back after the merge), A58 ("PERSIST beats both").
Trigger: one split. The south sends PERSIST. In the north the key expires, and an app counts anew with a deadline.
Cause: Sibling.addWindows (internal/data/record/windows.go) adds no value of which the later era has ended a part.
In the control the north does not count.
"""

from lib.case import SetupError, run, sleep, until
from lib.up import Sites, radio, site

NEW_SECONDS = {"running": 600, "ended": 1}


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        north, south = mesh.client("a-1"), mesh.client("b-1")
        for key in NEW_SECONDS:
            south.insist("SET", key, 40, "EX", 600)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        for key, seconds in NEW_SECONDS.items():
            if south.insist("PERSIST", key) != 1 or north.insist("PEXPIRE", key, 100) != 1:
                raise SetupError("a side lacks the key")
            sleep(0.3)
            if not control:
                north.insist("INCRBY", key, 3)
                north.insist("EXPIRE", key, seconds)
        sleep(1.5)
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        got = [(north.insist("GET", key), north.insist("TTL", key)) for key in NEW_SECONDS]
        want = [("40" if control else "43", -1), ("40", -1)]
        return got != want, f"expected the values and TTLs {want}, got {got}"


run(test)
