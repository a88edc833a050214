"""A site with full disks serves, once it is cut off, the values from when they filled, however long ago that was (A13).

Trigger: both disks of a site fill. The other site goes on saving, and the full one reads through it. Seven seconds after a
write the link fails. The site then gives the value from before that write, though a bad disk must never make a read older.
Cause: while nodes are absent, a standstill's tally (internal/island/fresh/standstill.go) adds up only what its members
show. It leaves out what had fallen due before the split, and that only the full disks kept from them.
In the control the disks have room.
"""

from lib.case import now, run, sleep
from lib.resp import Refusal
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63, 62), site("b", 16, 15)], [radio("ab")]) as mesh:
        app = mesh.at("a-0")
        app("SET", "beds", "old")
        mesh.value("beds")
        for node in [] if control else ["b-0", "b-1"]:
            mesh.fault("disk", node=node, full=True, **{"for": "60s"})
        app("SET", "cots", 1)
        sleep(2)
        saved = app("SET", "beds", "new")
        sleep(7)
        mesh.split("b")
        sleep(1)  # a node never goes back on a value that it has read through the other site
        end = now() + 7
        while ((got := mesh.ask("b-0", "GET", "beds")) == "new" or isinstance(got, Refusal)) and now() < end:
            sleep(0.5)
        return saved == "OK" and got == "old", f"expected 'new', which was saved 7 s before the split, or a refusal; got {got!r}"


run(test)
