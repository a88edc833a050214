"""In a merge, a pipeline of plain HSETs on small hashes is refused as a whole, again and again, for over 5 s (B12, B18).

Promise: also commands.md ("Writes to named members go on").
Trigger: 200 hashes of two fields have deadlines. In a split the far site changes one field of each, and deletes the other. In the merge, over a 20 ms
radio, an app sends one HSET for each and a SET of another key, in one pipeline, and repeats what was refused.
Each try gets TRYAGAIN for all of them, the SET too. New since 0.4.0, which saves all in 0.1 s.
Cause: unlessVacant (internal/island/order/whole.go) waits for a fetch to learn whether such a hash was emptied. fetchAhead
(fetches.go) begins none for an Open that a Set follows, or for an Expire. So the fetches run one by one, about 15 in a try.
In the control the hashes have no deadlines.
"""

from typing import Any

from lib.merging import Merging
from lib.case import now, run, sleep
from lib.resp import Refusal

KEYS = [f"session:{i}" for i in range(200)]


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        near, far = mesh.client("a-1"), mesh.client("b-1")
        far.insist("SET", "position", 0)
        far.pipeline([("HSET", key, "user", "ann", "draft", 1) for key in KEYS])
        if not control:
            far.pipeline([("EXPIRE", key, 900) for key in KEYS])
        mesh.part()
        mesh.bulk("b-1", 4000)
        sleep(3)
        far.pipeline([("HSET", key, "user", "bob") for key in KEYS])
        far.pipeline([("HDEL", key, "draft") for key in KEYS])
        mesh.meet()
        left: list[tuple[Any, ...]] = [*[("HSET", key, "seen", 1) for key in KEYS], ("SET", "position", 1)]
        start, refused = now(), []
        while left and now() < start + 25:
            left = [command for command, reply in zip(left, near.pipeline(left), strict=True) if isinstance(reply, Refusal)]
            refused.append(len(left))
        took = now() - start
        return took > 5, f"201 writes took {took:.1f} s; refused in each try: {refused}"


run(test)
