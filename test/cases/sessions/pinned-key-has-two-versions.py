"""After a merge, nodes give different versions of one live key for good, and a guarded write by one of them fails (B13, A24, A34, A52).

Trigger: a split begins just as the host's site forgets some freed keys. At the far site an app's write of such a key is uncertain,
and it then increments the key. In the control the split comes later, when both sites have forgotten them.
Cause: the version of a pinned value counts its state's past (State.Version in internal/data/record/version.go).
A node that has forgotten the key drops its old records from that past (Floor.Above), and the others keep them.
"""

from _doubt import Doubt
from lib.case import run, sleep, until


def test(_: str, control: bool) -> tuple[bool, str]:
    with Doubt() as mesh:
        near, app, keys = mesh.client("a-0"), mesh.client("b-1"), []

        def version(key: str, client=near) -> str:
            return client.map("ATOLL.GET", key)["version"] or ""

        def delete_many() -> None:
            batch = [f"old:{len(keys)}:{i}" for i in range(400)]
            near.pipeline([("MSET", *[word for key in batch for word in (key, 1)]), ("DEL", *batch)])
            keys.append(batch[0])

        delete_many()
        until("freeing", lambda: delete_many() or "-" not in version(keys[0]), 40)
        for _ in range(8):  # From then on, each round of freeing forgets some of them.
            delete_many()
        floor = version("missing")
        until("next round", lambda: version("missing") != floor)
        sleep(20 * control)
        mesh.split("b")
        app.pipeline([("SREM", key, "member") for key in keys])
        mesh.agree("b-0", "b-1")
        for key in keys:
            app.insist("INCRBY", key, 11)
        mesh.merge()
        differing = [key for key in keys if version(key) != version(key, app)]
        failed = sum(app.insist("ATOLL.SETIF", key, version(key, app), "next") is None for key in differing)
        return bool(differing), f"{len(differing)} of {len(keys)} keys have two versions, and SETIF by the far site's failed for {failed}"


run(test)
