#!/usr/bin/env python3
"""With one node away, FLUSHDB never answers OK after it has deleted 2 million keys (A54).

Trigger: a cache is stopped, and FLUSHDB is sent to another cache until the store is empty, and then for 45 s. In the control the cache
stays. A run takes about 100 s.
Cause: conn.flushKeys (internal/api/server/flush.go) says OK only after a whole round of the keys within one command's time, and the markers
of deleted keys stay while a node is away.
Suggested fix: answer OK if no live key is left, or let a round span several calls.
It showed in 2 of 2 runs; a keeper refused too in one of them.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import os

from lib.byhand import judge
from lib.case import SetupError, now, sleep
from lib.resp import Conn, Refusal

KEYS = int(os.environ.get("KEYS", 2_000_000))


def save(conn, commands):
    end = now() + 30
    while commands := [c for c, reply in zip(commands, conn.pipeline(commands)) if isinstance(reply, Refusal)]:
        if now() > end:
            raise SetupError(conn(*commands[0]))
        sleep(0.2)


def main(world, control):
    a, _, cache, away = world.mesh("abcd", each={"c": ["--role", "cache"], "d": ["--role", "cache"]})
    a.ask("ACL", "SETUSER", "default", "+flushdb")
    if not control:
        away.stop()
    conn = Conn(a.resp, 30)
    for at in range(0, KEYS, 5000):
        save(conn, [("MSET", *(w for i in range(first, first + 500) for w in (b"position:%d" % i, b"1"))) for first in range(at, at + 5000, 500)])
    tries, answer = 0, ""
    while answer != "OK" and a.ask("DBSIZE"):
        if (tries := tries + 1) > 60:
            raise SetupError("the keys did not go")
        answer = cache.once("FLUSHDB")
    emptied, more = now(), 0
    while answer != "OK" and now() < emptied + 45:
        answer, more = cache.once("FLUSHDB"), more + 1
    return answer != "OK", f"{tries} tries deleted all {KEYS} keys; expected OK from the empty store, and after {more} more tries got {answer!r}; a keeper answers {a.once('FLUSHDB')!r}"


if __name__ == "__main__":
    judge(main)
