#!/usr/bin/env python3
"""XREADGROUP COUNT 1 over several streams gets ERR for good once their next entries have 512 KiB between them.

Usage: FILE ATOLL_BINARY [--control]

Promises: A81, A53 (no early refusal), docs/streams.md (512 streams, entries of 60 KiB, "read until they give none").
Trigger: plain use. A consumer reads 400 streams whose next entries have 1,500 bytes. Ten of 55 kB are enough too.
  In the control the entries have 500 bytes.
Cause: stream.hasRoom (internal/data/stream/rows.go) always allows each stream's first entry, so the answer passes
  order.MaxToldBytes and the host takes back the whole command. Nothing is delivered, so every repeat meets the same entries.
Fix: allow the first entry without room only if no earlier stream of the command has given one.
Seen: in every run.
"""

from lib.three import brief, save, three
from lib.byhand import judge
from lib.case import sleep
from lib.resp import Conn


def test(world, control):
    app, keys, got = Conn(three(world)[1].resp), [f"reports:{i}" for i in range(400)], 0
    save(app, [c for k in keys for c in (["XGROUP", "CREATE", k, "desk", 0, "MKSTREAM"], ["XADD", k, "*", "text", "v" * (500 if control else 1500)])], 50)
    for _ in range(10):
        reply = app("XREADGROUP", "GROUP", "desk", "one", "COUNT", 1, "STREAMS", *keys, *[">"] * len(keys))
        got += len(reply) if isinstance(reply, list) else 0
        sleep(0.2)
    return got < len(keys), f"expected 400 entries in ten reads; got {got}, and last {brief(reply)!r}"


judge(test)
