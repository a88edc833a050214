"""A cache that was stopped while in use refuses every read after its start, while its keeper, host and standby stay away.

Promise: each island serves. The site's two other keepers have all that the cache ever showed.
Cause: the process never told the node that its apps had had their last answers, so a stop was saved as a crash.
In the control all three keepers start.
"""

import os
import signal

from lib.case import eventually, need, run, sleep, within
from lib.up import SteadySites, radio, site

KEEPERS = ["b-0", "b-1", "b-2"]


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15, 14, 4, 4)], [radio("ab")]) as mesh:
        sleep(6)
        for beds in range(13):
            eventually("a write", lambda: mesh.ask("b-3", "SET", "beds", beds) == "OK")
        os.kill(mesh.pids()["b-3"], signal.SIGTERM)
        need(8, "the node did not stop", lambda: "b-3" not in mesh.pids())
        sleep(0.3)
        for node in [*KEEPERS, "b-4"]:
            mesh.fault("kill", node=node)
        mesh.split("b")
        started = [*KEEPERS[0 if control else 1 :], "b-3"]
        for node in started:
            mesh.fault("start", node=node)
        mesh.settle(started)
        eventually("a keeper's read", lambda: mesh.ask("b-1", "GET", "beds") == "12")
        served = within(10, lambda: mesh.ask("b-3", "GET", "beds") == "12")
        return not served, f"a keeper gives 12, and the cache {mesh.ask('b-3', 'GET', 'beds')}"


run(test)
