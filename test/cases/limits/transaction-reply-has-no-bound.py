#!/usr/bin/env python3
"""A transaction of commands that name no key has no limit on its reply, so 26 kB of input takes hundreds of MiB.

Usage: FILE ATOLL_BINARY [--control]

Promises: A53 and docs/commands.md (a transaction's reply may have 512 KiB, and it cannot hold commands on the connection),
  A10 (2.5 s), O76 (a cache needs 64 MiB).
Trigger: plain use. A cache has 800 idle connections, and one sends MULTI, 1,000 CLIENT LIST and EXEC. The reply grows with the
  connections: with 2,000 it had 347 MB, took 12 s, and cost a host its duties. The control has one CLIENT LIST.
Cause: transaction.read and answerSaved (internal/api/server/transaction.go) measure only what keys give. They then run every
  plain command into c.out, with no reserve and no look at its length.
Fix: give each further command an error once the reply has passed the limit, or refuse CLIENT in a transaction.
Seen: in every run.
"""

import re
from pathlib import Path

from lib.three import three
from lib.byhand import judge
from lib.case import now
from lib.resp import Conn


def test(world, control):
    cache = three(world)[2]
    clients = [Conn(cache.resp, 50) for _ in range(800)]
    for client in clients:
        client("PING")
    sent = now()
    reply = clients[0].pipeline([["MULTI"], *[["CLIENT", "LIST"]] * (1 if control else 1000), ["EXEC"]])[-1]
    took, size = now() - sent, sum(map(len, reply))
    peak = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{cache.process.pid}/status").read_text())[0]) >> 10
    return size > 32 << 20, f"expected a bounded reply or ERR; got {size >> 10} KiB after {took:.1f} s, and the cache reached {peak} MiB"


judge(test)
