"""Two parts of a site that hear each other only at their edges keep two hosts for good, if their addresses changed while apart (B1, B13).

Trigger: six nodes at their defaults share one network, which falls into two parts of three. All get new addresses. Then
two nodes of each part come in range of two of the other. Only the node of each part that sends its beacons does not.
docs/guarantees.md assumes a known address or a seed, but docs/running.md says that one local network needs no seed.
Cause: internal/mesh/beacon/finder.go, Receive. One speaker keeps all the rest of its island quiet for ever, on the premise
that all nodes of a network hear each other. So no beacon crosses, and probes go to the old addresses.
Fix: let the turn to speak go round, or have each node speak every few periods anyway while a known node is absent.
A quiet node must also dial the strangers that it hears: see quiet-node-never-answers-newcomer.py.
Seen: 2 of 2 runs; control 0 of 1. In the control the addresses stay.
"""

import socket

from lib.lan import found, settle
from lib.byhand import judge
from lib.case import now, sleep


def quiet(side):
    """Two nodes of the side, other than the sender of its next beacon."""
    with side[0].inside(), socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as heard:
        heard.settimeout(5)
        speaker, end = None, now() + 5
        while not speaker and now() < end:
            packet, (sender, _) = heard.recvfrom(2048)
            if int.from_bytes(packet[22:24], "big") == 7378:
                speaker = sender
    return [machine for machine in side if machine.address != speaker][:2]


def test(world, control):
    machines = found(world, 6)
    for machine in machines:
        machine.start("--secret-file", machines[0].dir + "/secret")
    settle(machines)
    sides = machines[:3], machines[3:]
    for side in sides:
        for machine in side:
            machine.hear(side)
    for machine in machines:
        machine.renumber(1 if control else 2)
    sleep(3)
    for side in sides:
        settle(side)
    sleep(4)
    edges = [quiet(side) for side in sides]
    for side, edge, other in zip(sides, edges, edges[::-1]):
        for machine in edge:
            machine.hear(side + other)
    began = now()
    while True:
        sleep(1)
        lock = f"lock:{now()}"
        got = [side[0].app()("SET", lock, "mine", "NX") for side in sides]
        if got == ["OK", None] or now() > began + 25:
            break
    hosts = [side[0].status()["host"] for side in sides]
    return got != ["OK", None], f"expected one host and one grant of a lock; {now() - began:.0f} s after the parts met, the hosts were {hosts} and the answers {got}"


judge(test)
