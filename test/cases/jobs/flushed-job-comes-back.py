"""A job comes back after a confirmed FLUSHALL. There is no fault here.

Promise: FLUSHDB and FLUSHALL "empty every site" (docs/commands.md), and a client that closes takes nothing (docs/lists.md).
A plain DEL takes a held job, even if no member shows (docs/internals/data.md).

Steps: a list has one job. A far worker closes while its BLPOP is on its way. Another app then sends FLUSHALL, and gets OK.
Expected: the store stays empty. Seen: the list is back with its job. With --control the app sends DEL.
bin/atoll-0.6.0 has the bug too, as part of known bug 2.3, whose fix missed this.

Cause: flushKeys deletes only the keys that its scan finds to exist, and a list whose members are all held does not.
So a job that ATOLL.POPPED lists outlasts a flush too.
"""

from lib.case import CONTROL, SetupError, conclude, need, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 4)], [radio("ab", rtt=600)]) as m:
        app, leaver = m.client("a-0"), m.client("b-0")
        app.insist("ACL", "SETUSER", "default", "+flushall")
        app.insist("RPUSH", "jobs", "old")
        leaver.insist("SET", "ready", 1)
        leaver.send(["BLPOP", "jobs", 0])
        sleep(0.05)
        leaver.close()
        need(5, "the worker took nothing", lambda: app("LLEN", "jobs") == 0, every=0.005)
        if (reply := app.insist(*(("DEL", "jobs") if CONTROL else ("FLUSHALL",)))) not in ("OK", 0):
            raise SetupError(reply)
        sleep(4)
        jobs = app.insist("LRANGE", "jobs", 0, -1)
        return jobs != [], f"the app got {reply}, and 4 s later the list has {jobs}"


conclude(test)
