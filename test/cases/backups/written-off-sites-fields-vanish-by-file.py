#!/usr/bin/env python3
"""A written-off site's saved fields must end as a value or a conflict, whichever node takes in its file.

Promises: A44, O44, O49, B5, and merging.md ("None of its own writes is lost").
Trigger: a split, and `forget --lost` of the far site, which has edited hashes. The near site deletes and frees them. The far
site's file goes in at the near standby, a file goes back, and the link returns. Of 1,500 edits, 1,499 are in neither value nor
history on any node. The control gives the file to the host, and all are listed, as they are by a link alone.
Release 0.4.0 has it too. Strings hold.
Cause (not traced): INFO counts 1,501 entries of history, so they seem to be archived, but ATOLL.CONFLICTS of the hash finds none,
even 30 s later. Only the standby joins the file and finds the orphans (Floor.Outlived). The host rescues rows whose hash it has
no state for; see sequencer.rescue and State.Rescue, which give the row a place for listings, but perhaps not its owner.
"""

from typing import Any

from lib.byhand import Node, World, judge, settle, split
from lib.case import SetupError, need, sleep
from lib.resp import Conn, Refusal, as_map


def tool(node: Node, *words: str) -> None:
    if (done := node.cli(*words)).returncode:
        raise SetupError(done.stderr)


def test(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", "--role", "keeper")
    keys = [f"ward:{i}" for i in range(1500)]

    def each(node: Node, command: str, *more: Any) -> list[Any]:
        replies = Conn(node.resp).pipeline([(command, k, *more) for k in keys])
        if refused := [r for r in replies if isinstance(r, Refusal)]:
            raise SetupError(refused[0])
        return replies

    def missing(node: Node) -> int:
        pairs = zip(each(node, "HGET", "beds"), each(node, "ATOLL.CONFLICTS"))
        return sum("20" not in [value] + [as_map(e)["value"] for e in history] for value, history in pairs)

    each(a, "HSET", "beds", 1)
    sleep(2)
    split([a, b], [c, d])
    sleep(6)
    each(c, "HSET", "beds", 20)
    for name in "cd":
        tool(a, "forget", "--lost", name)
    each(a, "DEL")
    need(40, "nothing was freed", lambda: "tombstones:0\r" in a.ask("INFO"))
    sleep(1)
    for source, to in ((c, a if control else b), (a, d)):
        tool(source, "carry", "out", source.name + ".atoll")
        tool(to, "carry", "in", source.name + ".atoll")
        sleep(4)
    split()
    settle(nodes)
    sleep(4)
    lost = {n.name: missing(n) for n in nodes}
    return any(lost.values()), f"expected the far site's saved 20 as a value or conflict of {len(keys)} hashes; in neither place, by node: {lost}"


if __name__ == "__main__":
    judge(test)
