"""Once a wrong mesh clock has been corrected, every new stream entry is dated by the old clock, for good. A trim by age removes it.

Promise: a wrong mesh clock is corrected (docs/clocks.md), and an entry's ID begins with the mesh clock's time, as in Redis
(docs/streams.md); A46, A51, B5.

Steps, on one site of three nodes:
1. The wall clocks are all put forward by 30 h, as when NTP first reaches them. A node joins on a new folder, so the mesh
   corrects its clock at once. TIME and ATOLL.CLOCK agree, and all nodes are restarted.
2. Add five entries to a new stream, with the usual retention: XADD log MINID <TIME less an hour> * ...
3. Ask XLEN, and XRANGE for the last five minutes.

Seen: each XADD is confirmed with an ID 30 h in the past, and the stream is empty. Without the trim, a range by time finds nothing.
After a step back, IDs are as far in the future. A mesh that was founded with unset clocks dates all entries in 2025 for ever.
With --control the wall clocks are not moved.

Cause, from the code: the host gives a stream the time of deadlines, which leaves out Reading.Corrected (fresh/clock.go), so that a
correction ends no value. Apps' Unix times are converted for deadlines, but not for IDs.
"""

from lib.case import run, sleep, until
from lib.up import Sites, site

HOUR = 3_600_000


def test(binary, control):
    with Sites([site("a", 64, 32, 16)]) as mesh:
        mesh.client("a-0").insist("SET", "beds", 40)
        mesh.fault("clock", node="a", offset="0s" if control else "30h")
        sleep(2)
        mesh.fault("kill", node="a-2")
        mesh.fault("start", node="a-2", disk="empty")
        sleep(6)
        until("corrected clock", lambda: abs(mesh.ask("a-0", "ATOLL.CLOCK") / 1000 - int(mesh.ask("a-0", "TIME")[0])) < 5)
        mesh.fault("kill", node="a")
        mesh.fault("start", node="a")
        sleep(3)
        app = mesh.client("a-1")
        app.insist("SET", "beds", 41)
        now = app.insist("ATOLL.CLOCK")
        ids = [app.insist("XADD", "log", "MINID", now - HOUR, "*", "n", n) for n in range(5)]
        kept, found = app.insist("XLEN", "log"), len(app.insist("XRANGE", "log", now - 300_000, "+"))
        behind = (now - int(ids[0].split("-")[0])) / HOUR
        return kept + found < 10, f"new IDs are {behind:.1f} h behind the mesh clock; of 5 confirmed entries {kept} are kept, and {found} found by time"


run(test)
