#!/usr/bin/env python3
"""A site that was founded with `init --secret-file` merges as over a link, if a file went each way before it took writes.

Promises: O50, O44, A42, A75, B5. Nobody runs `forget`.
Trigger: the steps of docs/carrying.md. While the first stick is on its way, headquarters deletes keys and frees them (after 1,000
deletes, or 10 minutes). Once a file has gone each way, both sites write, and exchange files again. Headquarters' saved HINCRBY 200
is then in neither value nor history, the deleted count is back, and the clinic's new stream entry is no longer in its stream.
In the control the deletes come after the first exchange.
Cause: `carry out` leaves no mark that a copy is abroad, so freeing does not wait for a site whose nodes are not yet known.
That site is then in the position of a written-off one; see merges/written-off-site-erases-new-increments for the rest.
"""

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, need, sleep
from lib.resp import Conn, as_map


def carry(source: Node, target: Node | None, file: str = "stick") -> None:
    if source.cli("carry", "out", file, "--force").returncode or target and target.cli("carry", "in", file).returncode:
        raise SetupError("carrying failed")


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab", "--beacons=false")
    secret = ["--secret-file", a.dir + "/secret"]
    c, d = (Node(world, name, ["--site", "clinic", "--beacons=false", *secret]) for name in "cd")
    world.run("init", "--dir", c.dir, "--id", "c", *secret)
    split([a, b], [c, d])
    c.start()
    d.start("--seed", f"127.0.0.1:{c.mesh}")
    settle([c, d])

    def delete() -> None:
        a.ask("DEL", "ward", "incidents")
        Conn(a.resp).pipeline([("SET", i, 1) for i in range(1200)] + [("DEL", i) for i in range(1200)])

    for _ in range(5):
        a.ask("HINCRBY", "ward", "admitted", 10)
    a.ask("XADD", "incidents", "*", "what", "old")
    carry(a, None, "first")
    if not control:
        delete()
        need(45, "nothing was freed", lambda: a.ask("ATOLL.WRITTEN", 0, "COUNT", 1000) == ["0", []], every=1)
    if c.cli("carry", "in", "first").returncode:
        raise SetupError("carrying failed")
    carry(c, a)
    if control:
        delete()
    a.ask("HINCRBY", "ward", "admitted", 200)
    c.ask("HINCRBY", "ward", "admitted", 1)
    c.ask("XADD", "incidents", "*", "what", "fire")
    carry(c, a)
    carry(a, c)
    sleep(2)
    value, entries = a.ask("HGET", "ward", "admitted"), a.ask("XLEN", "incidents")
    losers = [as_map(loser)["value"] for loser in a.ask("ATOLL.CONFLICTS", "ward")]
    return value != "200" or entries != 1, f"expected 200 with the conflict 51, and 1 entry; got {value} with {losers}, and {entries}"


if __name__ == "__main__":
    judge(test)
