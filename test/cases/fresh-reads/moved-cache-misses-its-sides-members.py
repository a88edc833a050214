"""A read reflects what its own side of a split saved over 2 s before, or is refused.

Site a splits off, and saves increments of a string, a field and a score, and a new set. Three seconds later its keepers die, and its
cache goes over to site b. That site then writes the same keys. The cache once served the sorted set and the set without
its own side's writes. In the control, site b writes nothing.

Cause: Debt.bars (role/cache/debt.go) let any key through that had been set since, but a later write of a collection
does not replace its earlier members or counts.
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

READS = [("GET", "string"), ("HGET", "hash", "f"), ("ZSCORE", "zset", "f"), ("SISMEMBER", "set", 10)]


def add(mesh: Sites, node: str, amount: int) -> None:
    app = mesh.client(node)
    app.insist("INCRBY", "string", amount)
    app.insist("HINCRBY", "hash", "f", amount)
    app.insist("ZINCRBY", "zset", amount, "f")
    if amount > 1:
        app.insist("SADD", "set", amount)


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16, 2, 2), site("b", 48, 24, 12)], [radio("ab")]) as mesh:
        add(mesh, "a-4", 1)
        sleep(3)
        mesh.split("a")
        sleep(1)
        add(mesh, "a-4", 10)
        sleep(3)
        for node in "a-0", "a-1", "a-2":
            mesh.fault("kill", node=node)
        mesh.fault("heal")
        sleep(4)
        if not CONTROL:
            add(mesh, "b-1", 100)
        sleep(1)
        replies = {read[1]: mesh.client("a-3")(*read) for read in READS}
        old = {key: reply for key, reply in replies.items() if not isinstance(reply, Refusal) and reply not in ("11", "111", 1)}
        return bool(old), f"these reads lack what site a had saved: {old}" if old else "each read was refused or fresh"


conclude(test)
