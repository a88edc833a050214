"""After a cut merge, a DEL erases the other side's unseen member if that side renews the set or removes another member (A68, B15).

Trigger: site b adds a member in a split. In the merge site a adds one too, and so gets the key's head. A second split cuts that
merge. Site b then sends EXPIRE or SREM, and site a deletes the set. After the heal b's member is neither there nor a conflict.
Cause, by reading: b's new head names only a's write as its last add (lastAdds, in internal/data/record/hollow.go). The DEL has
seen that, so the head counts as empty, though the DEL has spared the member's record. An empty head lists none of its live rows.
In the control site b sends nothing after the cut.
"""

from lib.case import SetupError, run
from lib.cutmerge import CutMerge

KEYS = "renewed", "thinned"


def test(binary: str, control: bool) -> tuple[bool, str]:
    with CutMerge(binary) as mesh:
        app, there = mesh.at("a-1"), mesh.at("b-1")
        mesh.save("a-1", [("SADD", key, "old") for key in KEYS])
        mesh.cut(far=[("SADD", key, "far") for key in KEYS], near=[("SADD", key, "near") for key in KEYS])
        if not control:
            mesh.save("b-1", [("EXPIRE", "renewed", 9999), ("SREM", "thinned", "old")])
        if any("far" in app("SMEMBERS", key) for key in KEYS):
            raise SetupError("the merge was not cut short")
        mesh.save("a-1", [("DEL", key) for key in KEYS])
        mesh.heal()
        left = {key: (there("SMEMBERS", key), there("ATOLL.CONFLICTS", key)) for key in KEYS}
        return any("far" not in str(found) for found in left.values()), f"expected 'far' in each set or among its conflicts; got {left}"


run(test)
