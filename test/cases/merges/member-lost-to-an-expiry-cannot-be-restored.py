"""While a site is away, a member that has lost to the other side's expiry is listed, but cannot be restored or dismissed.

Promise: ATOLL.RESTORE "gives 1, or 0 if there is no such conflict", and may give 0 only while a merge runs (docs/conflicts.md; B15).

Steps, on three sites of two keepers:
1. All have a hash, a set and a list. Split three ways. At site a the keys expire. Site b then adds a member to each.
2. Sites a and b merge, and site c stays away. Wait 10 s. Each key is gone, and lists its members as conflicts.
3. Restore one member of each key, and dismiss the other.

Seen: each command gives 0 and changes nothing. In a random run that lasted for over a minute, and across restarts.
bin/atoll-0.6.0 has the bug too. With --control site c merges too, and each gives 1.

Cause, a guess from the code: such a cell's fate is overrun, so it stays in its row while an absent node may renew its life.
The listing shows it, but the search for a version to restore does not. The same was seen once for a removal under a SET.
"""

from lib.case import SetupError, run, sleep
from lib.resp import as_map
from lib.up import Sites, radio, site

KEYS = dict(patient=(("HSET", "name", "x"), ("HSET", "ward", 3)), crew=(("SADD", "ann"), ("SADD", "bo")), jobs=(("RPUSH", "one"), ("RPUSH", "two")))


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 48, 24), site("c", 16, 8)], [radio("ab"), radio("ac"), radio("bc")]) as mesh:
        a, b = mesh.client("a-0"), mesh.client("b-0")
        for key, ((write, *words), _) in KEYS.items():
            a.insist(write, key, *words)
        sleep(2)
        mesh.fault("split", sides=[["a"], ["b"], ["c"]])
        mesh.agree("a-0", "a-1")
        mesh.agree("b-0", "b-1")
        for key in KEYS:
            a.insist("PEXPIRE", key, 300)
        sleep(2)
        for key, (_, (write, *words)) in KEYS.items():
            b.insist(write, key, *words)
        if control:
            mesh.fault("heal")
        else:
            mesh.split("c")
        mesh.agree("a-0", "a-1", "b-0", "b-1")
        sleep(10)
        answers = []
        for key in KEYS:
            listed = [as_map(entry)["version"] for entry in a.insist("ATOLL.CONFLICTS", key)]
            if len(listed) != 2:
                raise SetupError(f"{key} lists {listed}")
            answers += [a.insist("ATOLL.DISMISS", key, listed[1]), a.insist("ATOLL.RESTORE", key, listed[0])]
        return 0 in answers, f"dismissals and restores of listed members gave {answers}"


run(test)
