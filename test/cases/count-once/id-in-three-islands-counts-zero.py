"""An increment with an ID counts once, however many islands run it.

Three islands run one HINCRBY on a new hash, and the first island's hash expires. After the merge the field is 0, with no conflict.
In the control it does not expire.

Likely cause: both runs that are left are taken back in favour of the one that has expired (data/record/twins.go).
"""

from lib.case import CONTROL, conclude, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 48, 16), site("c", 40, 8)], map(radio, ("ab", "bc", "ac"))) as mesh:
        sleep(4)
        apps = [mesh.client(f"{name}-0") for name in "abc"]
        mesh.fault("split", sides=[["a"], ["b"], ["c"]])
        for name, app in zip("abc", apps):
            mesh.agree(f"{name}-0", f"{name}-1")
            app.insist("ATOLL.ONCE", "id", "HINCRBY", "k", "n", 100)
        apps[0].insist("PEXPIRE", "k", 999000 if CONTROL else 1000)
        apps[2].insist("PEXPIRE", "k", 999000)
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        sleep(7)
        total = apps[0].insist("HGET", "k", "n")
        return total != "100", f"one increment of 100 left {total}"


conclude(test)
