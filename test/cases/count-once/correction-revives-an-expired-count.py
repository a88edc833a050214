"""The merge's correction of a resent increment brings back a third island's expired count.

Promises: A56 (no value is shown past its deadline, unless another island renewed it), A28, A36.
Trigger: in a split, one island counts 100 on a hash's field, and the hash expires. The other two each run one ATOLL.ONCE HINCRBY of 5
on that field. After the merge it is 105 for good, or 110 if the first island had run that ID too. It is a race, which the first
corrections of a merge of some hundred such hashes usually lose.
Cause: a correction ran while the merge had brought the count and its deadline, but not its end, and so took it in.
In the control the two increments have no ID, so nothing is corrected.
"""

from collections import Counter
from typing import Any

from lib.islands import App, Islands
from lib.byhand import World, judge
from lib.case import sleep
from lib.resp import Refusal

KEYS = [f"meals:{i}" for i in range(2500)]


def send(app: App, commands: list[tuple[Any, ...]]) -> None:
    for first in range(0, len(commands), 100):
        part = commands[first : first + 100]
        for command, reply in zip(part, app.conn.pipeline(part)):
            if isinstance(reply, Refusal):
                app(*command)


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b, c = map(mesh.app, "abc")
    sleep(3)  # The feature level rises.
    mesh.arrange("a", "b", "c")
    send(c, [("ATOLL.EXEC", 4, "HINCRBY", key, "hall", 100, 3, "PEXPIRE", key, 300) for key in KEYS])
    sleep(2)
    for app in a, b:
        send(app, [(*([] if control else ["ATOLL.ONCE", key]), "HINCRBY", key, "hall", 5) for key in KEYS])
    mesh.heal()
    sleep(3)
    totals, right = Counter(a("HGET", key, "hall") for key in KEYS), "10" if control else "5"
    return set(totals) != {right}, f"fields that should be {right}: {dict(totals)}"


judge(test)
