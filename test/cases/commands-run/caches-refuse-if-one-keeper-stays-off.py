"""After a site's power cut, its caches refuse every read and increment while its link and one of its three keepers stay down.

Promise: each island serves, and writes are refused for at most 5 s. The two other keepers have all that the caches ever showed.
Cause: a cache names its lender for as long as that is its source, however long ago it last showed anything new, and after a
crash no other keeper will do (cache/lenders.go, ForgetLenders). In the control all three keepers start.
"""

from lib.case import eventually, run, sleep, within
from lib.up import SteadySites, radio, site

KEEPERS, CACHES = ["b-0", "b-1", "b-2"], ["b-3", "b-4"]


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15, 14, 4, 4)], [radio("ab")]) as mesh:

        def shown() -> list[str]:
            return [mesh.ask(node, "GET", "beds") for node in CACHES]

        eventually("a write", lambda: mesh.ask("a-0", "SET", "beds", 12) == "OK")
        sleep(3)
        eventually("the caches' reads", lambda: shown() == ["12", "12"])
        sleep(4)
        for node in KEEPERS + CACHES:
            mesh.fault("kill", node=node)
        mesh.split("b")
        started = KEEPERS[0 if control else 1 :] + CACHES
        for node in started:
            mesh.fault("start", node=node)
        mesh.settle(started)
        eventually("a keeper's read", lambda: mesh.ask("b-1", "GET", "beds") == "12")
        return not within(10, lambda: shown() == ["12", "12"]), f"a keeper gives 12, and the caches {shown()}"


run(test)
