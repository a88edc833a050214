"""While a third site has a link but never joins the view, two healthy sites refuse expired keys and leave a resent increment doubled.

Promises: A28, B13, B16.
Trigger: sites a and b each run one ATOLL.ONCE increment of a field, and count on a key with a deadline. They merge.
Site c's way to them passes only its smallest packets, as a nearly dead radio does.
Cause: a link to a node that is out of the view counts as a meeting for as long as it lasts. Corrections and ends wait for that with no limit.
See meets, in internal/role/member/meeting.go.
In the control site c stays cut off.
"""

import subprocess

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import sleep


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world, "abc")
    a, b = map(mesh.app, "ab")
    sleep(3)  # The feature level rises.
    mesh.arrange("a", "b", "c")
    for app in a, b:
        app("ATOLL.ONCE", "id", "HINCRBY", "meals", "hall", 1)
        app("ATOLL.EXEC", 2, "INCR", "calls", 3, "EXPIRE", "calls", 8)
    sleep(3)
    longest = 0 if control else 200
    rules = "".join(f"udp sport {far.mesh} udp dport {near.mesh} udp length > {longest} drop; " for far in mesh.of("c") for near in mesh.of("ab"))
    rules += "".join(f"udp sport {near.mesh} udp dport {far.mesh} udp length > {longest} drop; " for far in mesh.of("c") for near in mesh.of("ab"))
    text = f"delete table ip cut\ntable ip cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    sleep(32)
    got = a.conn("HGET", "meals", "hall"), a.conn("GET", "calls")
    return got != ("1", None), f"32 s after the merge, a field of 1 and an expired key read as {got}, with {mesh.nodes[0].status()['members']} members"


judge(test)
