"""A RENAME just after a large blocked pop makes every keeper compute for many seconds, and no key can be written. There is no fault here.

Promise (the brief): "Writes may be refused for up to 5 seconds during an election." There is none to hold here.
docs/commands.md lets a pop take 10,000 members.

Steps, on three keepers: 9,005 jobs are pushed one by one. A healthy worker takes 9,000 with BLMPOP. Before its receipt, another app renames
the list. It then keeps setting another key.
Expected: its SETs are saved. Seen: none is for 5 to 13 s (UNCERTAIN, then "this node is alone"), while the host computes for 6 to 9 s.
With --control the app sends a plain DEL. bin/atoll-0.6.0 does not have the bug.

Cause, when it was found: the removal leaves out each held record. A push is a row and a head, so that is 9,000 ranges.
The receipt then writes 9,000 rows, and for each, Store.change calls Head.MayHaveLosers, whose untaken subtracts all the ranges (Frontier.Minus).
That is quadratic, and runs on each keeper's loop.
"""

from pathlib import Path

from lib.byhand import judge
from lib.case import SetupError, need, now, sleep
from lib.resp import Conn, Refusal

JOBS = 9000


def computed(node):
    return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15])) / 100


def test(world, control):
    host, node, _ = world.mesh("abc")
    app, worker = Conn(host.resp, 60), Conn(node.resp, 60)
    for first in range(0, JOBS + 5, 500):
        app.pipeline([("RPUSH", "jobs", job) for job in range(first, min(first + 500, JOBS + 5))])
    before = computed(host)
    worker.send(("BLMPOP", 0, 1, "jobs", "LEFT", "COUNT", JOBS))
    need(10, "the worker took nothing", lambda: app("LLEN", "jobs") == 5, every=0.001)
    if isinstance(reply := app("DEL", "jobs") if control else app("RENAME", "jobs", "batch"), Refusal):
        raise SetupError(reply)
    start = saved = now()
    longest = 0.0
    while now() < start + 8 or now() - saved > 1 and now() < start + 60:
        answer = app("SET", "beds", 5)
        longest = max(longest, now() - saved)
        if answer == "OK":
            saved = now()
        sleep(0.02)
    return longest > 3, f"no SET was saved for {longest:.1f} s, and the host computed for {computed(host) - before:.1f} s"


judge(test)
