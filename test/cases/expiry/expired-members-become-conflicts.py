#!/usr/bin/env python3
"""A mesh that has never split must list no conflict, least of all the fields of a hash that has expired.

Promises: A35, A56.
Trigger: plain use, on one connection. A hash expires. Its name is then used for a counter, deleted, and used for a set. The expired
fields are now conflicts, with their values, for good, and the key is never freed. The control makes the counter with SET.
Cause: State.apply (internal/data/record/state.go) calls clear for a Set or Del of a head, but not for an Incr, and passOn
(deleted_rows.go) keeps only a head's deleted records, not its expired ones. The set's head is then Contested, and Head.Lost
(row.go) takes the rows that still wait to be tidied for losers. They wait up to 10 minutes, or for as long as a node is away.
Suggested fix: pass an ended head's expired records on at an Incr, and at a new stock, as a Set does.
Showed: 3 of 3 runs.
"""

from lib.stores import losers
from lib.byhand import judge
from lib.case import sleep


def test(world, control):
    a, _ = world.mesh("ab")
    a.ask("HSET", "job", "token", "short-lived")
    a.ask("PEXPIRE", "job", 100)
    sleep(1)
    a.ask(*(("SET", "job", 1) if control else ("INCR", "job")))
    a.ask("DEL", "job")
    a.ask("SADD", "job", "ana")
    sleep(2)
    listed = [(entry.get("member"), entry["value"]) for entry in losers(a, ["job"])[0]]
    return bool(listed), f"expected no conflict with no split; got {listed}"


if __name__ == "__main__":
    judge(test)
