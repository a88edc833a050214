#!/usr/bin/env python3
"""XADD with a rough trim is refused for good once some thousands of entries are due, so the app can add no entry.

Usage: FILE ATOLL_BINARY [--control]

Promises: docs/streams.md ("A trim with ~ stops there, so repeat it"), A51, A53 (no early refusal).
Trigger: plain use. A stream has 6,000 entries more than its cap, as after the cap is lowered, or a pause under MINID.
  A script of one command, XADD key MAXLEN ~ 1000, then always gets ERR. So do the bare XADD and XTRIM ~ if the key has
  200 bytes and 10,000 entries are due. The control has 2,000 entries too many.
Cause: trim.run (internal/data/stream/entries.go) takes up to maxMoved entries whatever room is left. In a script each costs
  opSteps (internal/island/order/scripts.go), so under 5,000 use up MaxScriptSteps. With a long key their rows pass
  maxEncodedBytes (sequencer.overflows). The command is taken back whole, so no repeat makes progress.
Fix: let a rough trim stop at what the request's remaining steps and bytes allow.
Seen: in every run.
"""

from lib.three import brief, save, three
from lib.byhand import judge
from lib.case import sleep
from lib.resp import Conn, Refusal

SCRIPT = "return redis.call('XADD', KEYS[1], 'MAXLEN', '~', 1000, '*', 'what', 'fire')"


def test(world, control):
    app, long_key, lines, broken = Conn(three(world)[1].resp), "events:" + "n" * 193, [], False
    for name, key, due, command in (
        ("in a script", "events", 6000, ["EVAL", SCRIPT, 1, "events"]),
        ("with a key of 200 bytes", long_key, 10000, ["XADD", long_key, "MAXLEN", "~", 1000, "*", "what", "fire"]),
    ):
        save(app, [["XADD", key, "*", "what", "fire"]] * (1000 + (2000 if control else due)))
        replies = []
        for _ in range(45):  # the first 32 may pass with no trim
            replies.append(app(*command))
            sleep(0.02)
        refused = [r for r in replies[-10:] if isinstance(r, Refusal) and r.startswith("ERR")]
        broken = broken or len(refused) == 10
        lines.append(f"{name}, {len(refused)} of the last 10 were refused ({brief(replies[-1])!r}) and {app('XLEN', key)} entries are left")
    return broken, "expected XADD MAXLEN ~ 1000 to add its entry and trim what it can; " + "; ".join(lines)


judge(test)
