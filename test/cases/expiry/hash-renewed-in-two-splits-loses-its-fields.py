"""A hash that one site keeps renewing loses all its fields at a later split, with no history.

Promises: B5, A57 ("If a key expires in the south while the north sets or renews it, it is back after the merge").
Trigger: only splits. One leaves a conflict in the field "page" of a login. Two more each outlast its deadline: the south renews it,
and it expires in the north. After the first of those it is back, whole. Then the mesh frees deleted keys, as it does
after 1,000 deletes or 10 minutes. After the second the hash is gone, and no conflict lists its fields.
Cause: Tidier.visit (internal/storage/store/tidy.go) keeps the first expired head in members.awaited. Store.change (collections.go) drops
that when the rows return, but not if any field has a conflict. At the second expiry that old head is in the floor, so it
counts as settled, and the host ends the rows at once.
Fix: clear awaited whenever a new head revives rows.
In the control only the south sets "page", so there is no conflict.
"""

from lib.case import SetupError, need, now, run, sleep, until
from lib.resp import as_map
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        north, south = mesh.client("a-1"), mesh.client("b-1")

        def part() -> None:
            mesh.split("b")
            mesh.agree("b-0", "b-1")

        def merge() -> None:
            mesh.fault("heal")
            mesh.agree()
            until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
            sleep(2)

        def renew_in_a_split() -> dict[str, str]:
            south.insist("EXPIRE", "login", 7)
            due = now() + 8.5
            part()
            if south.insist("EXPIRE", "login", 900) != 1:
                raise SetupError("the renewal came too late")
            sleep(max(0, due - now()))
            merge()
            return south.map("HGETALL", "login")

        south.insist("HSET", "login", "user", "ana", "radio", 4)
        part()
        if not control:
            north.insist("HSET", "login", "page", "beds")
        sleep(0.2)
        south.insist("HSET", "login", "page", "water")
        merge()
        if len(before := renew_in_a_split()) != 3:
            raise SetupError(f"the first renewal left {before}")
        for batch in range(3):
            others = [f"old:{batch}:{i}" for i in range(400)]
            north.insist("MSET", *[word for key in others for word in (key, 1)])
            north.insist("DEL", *others)
        need(60, "no key was freed", lambda: int(mesh.info("a-0")["atoll_tombstones"]) < 100)
        after = renew_in_a_split()
        listed = [(c["member"], c["value"]) for c in map(as_map, south.insist("ATOLL.CONFLICTS", "login"))]
        return after != before, f"the first renewal left {before}, and the second {after}; the conflicts are {listed}"


run(test)
