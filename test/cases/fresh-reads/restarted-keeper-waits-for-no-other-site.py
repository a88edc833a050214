"""After a keeper of the host's site has restarted in a quiet mesh, its next OKs wait for no other site, so a frozen site hides them.

Promise: the reply waits up to 0.8 s until another site has the write, and reads are at most 2 s old.
Cause: the keeper samples the batches that it catches up on. The host repeats the outposts' word for only 2 s, so it
never hears of those, and takes the other sites to be far behind (order/offsite.go, awaited). The control has no restart.
"""

import os
import signal
import threading

from lib.case import eventually, now, run, sleep
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63, 62), site("b", 16, 15)], [radio("ab", rtt=100)]) as mesh:
        if not control:
            mesh.fault("kill", node="a-2")
        eventually("the first write", lambda: mesh.ask("a-0", "SET", "beds", 12) == "OK")
        sleep(3)
        if not control:
            mesh.fault("start", node="a-2")
        mesh.settle(list(mesh.nodes))
        sleep(5)
        writer, reader, pids = mesh.at("a-2"), mesh.at("b-0"), mesh.pids()
        mesh.fault("link", name="ab", loss=1)  # the radio drops out for 0.1 s
        threading.Timer(0.1, mesh.fault, ["link"], dict(name="ab", loss=0)).start()
        sent = now()
        eventually("the second write", lambda: writer("SET", "beds", 9) == "OK")
        took = now() - sent
        for node in "a-0", "a-1", "a-2":
            os.kill(pids[node], signal.SIGSTOP)
        sleep(8)
        got = reader("GET", "beds")
        return got == "12", f"9 got its OK after {took:.2f} s, and 8 s later b-0 gives {got!r}"


run(test)
