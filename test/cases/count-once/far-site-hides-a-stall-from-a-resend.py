"""If any site is behind a satellite, an INCR that is resent after a pause of the leaders counts twice, at the host's own site.

Promise: a resend after the island has stalled gets UNCERTAIN (journal/bugs/resend-after-the-island-stalled.md).
Cause: a stall must outlast twice the round trip to the farthest member (member/route.go, measureWriteTrip), though
an OK waits only for the nearest other site. Here writes take 15 ms. In the control the third site is near too.
"""

import os
import signal
import threading

from lib.case import SetupError, eventually, run, sleep
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    links = [radio("ab", rtt=10), radio("ac", rtt=20 if control else 600)]
    with SteadySites(binary, [site("a", 64, 63, 62), site("b", 16), site("c", 8)], links) as mesh:
        eventually("a write", lambda: mesh.ask("a-2", "SET", "meals", 0) == "OK")
        sleep(3)
        app, pids = mesh.conn("a-2", timeout=1), mesh.pids()
        for node in "a-0", "a-1":
            os.kill(pids[node], signal.SIGSTOP)
            threading.Timer(1.2, os.kill, [pids[node], signal.SIGCONT]).start()
        try:
            raise SetupError(f"the first attempt got {app('INCR', 'meals')!r}")
        except TimeoutError:
            app.close()
        reply = mesh.ask("a-2", "INCR", "meals")
        sleep(3)
        total = mesh.value("meals")
        return total == "2", f"the resend got {reply!r}, and the total is {total}"


run(test)
