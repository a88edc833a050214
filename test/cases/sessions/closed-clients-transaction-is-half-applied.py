"""A transaction or RENAME whose client has closed is half applied, so units or a saved value vanish with no history.

Promises: A61 (atomic within an island), A4 and A9 (it takes effect once or never), B5.
Trigger: a node pauses for under 0.1 s. An app sends it a transfer from depot to tank, and closes. Meanwhile another app, on
another node, empties the tank with GETSET. The debit runs and the credit does not: 110 units become 105. In the same way,
RENAME draft final beside another app's SET final NX deletes the draft, and its value is nowhere. No order gives those results.
Cause: sequencer.overwrittenSince (internal/island/order/departed.go) skips each op whose key another node has set since, as if it had
come first. State.Overwrite also counts writes that read the key or had a condition: GETSET, GETDEL, SET NX, APPEND, RENAME.
Fix: run the whole request last, or refuse it whole, unless the later write was Blind.
In the control the client stays connected.
"""

import os
import signal
from typing import Any

from lib.case import run, sleep
from lib.up import Sites, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16)]) as mesh:
        other, pid = mesh.client("a-1"), mesh.pids()["a-2"]
        sleep(2)

        def race(first: str, second: str) -> Any:
            app = mesh.conn("a-2")
            app("PING")
            sleep(0.3)
            os.kill(pid, signal.SIGSTOP)
            sleep(0.005)
            app.send(*[command.split() for command in first.split(",")])
            if not control:
                app.close()
            sleep(0.03)
            reply = other.insist(*second.split())
            os.kill(pid, signal.SIGCONT)
            sleep(0.5)
            return reply

        totals, vanished = [], 0
        for i in range(4):
            other.insist("MSET", f"depot{i}", 100, f"tank{i}", 10, f"draft{i}", "report")
            drawn = race(f"MULTI, DECRBY depot{i} 5, INCRBY tank{i} 5, EXEC", f"GETSET tank{i} 0")
            totals.append(sum(map(int, [drawn, *other.insist("MGET", f"depot{i}", f"tank{i}")])))
            race(f"RENAME draft{i} final{i}", f"SET final{i} empty NX")
            vanished += "report" not in other.insist("MGET", f"draft{i}", f"final{i}") and not other.insist("ATOLL.CONFLICTS", f"final{i}")
        return totals != [110] * 4 or vanished > 0, f"110 units became {totals}; {vanished} of 4 renamed values are in neither key nor history"


run(test)
