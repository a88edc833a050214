"""While any known node is away, a new node that is in range of only part of its network never joins by beacons (B16; docs/running.md).

Trigger: four nodes share one network, and a fifth is switched off, as a site that has dropped off would be. Two new nodes
start there with no seed. Each is in range of just one of the four, and its broadcasts reach that one.
Cause: internal/mesh/beacon/finder.go. An island that misses a node has one speaker, which sends a beacon every 2 s. On each,
Receive makes every other node forget the strangers that it has heard, and put off its own turn by 3 s. Only speak dials.
So a stranger that the speaker cannot hear is never dialled, and hears no beacon.
Fix: keep `heard` when the island speaks, and dial a stranger that is still outside the view one period later.
Seen: 2 of 2 runs; control 0 of 1. In the control the fifth node stays on.
"""

from lib.lan import found, settle
from lib.byhand import judge
from lib.case import eventually, sleep, within


def test(world, control):
    machines = found(world, 7)
    old, new, secret = machines[:5], machines[5:], machines[0].dir + "/secret"
    for machine in old:
        machine.hear(old)
        machine.start("--secret-file", secret)
    settle(old)
    if not control:
        old[4].process.terminate()
        old[4].process.wait()
    sleep(5)
    for newcomer, neighbour in zip(new, old):
        newcomer.hear([neighbour])
        neighbour.hear([*old, newcomer])
        newcomer.start("--secret-file", secret)
        eventually("a new node's port", newcomer.app)

    def answers():
        return [machine.app()("SET", machine.name, "here") for machine in new]

    joined = within(25, lambda: answers() == ["OK", "OK"], 0.5)
    return not joined, f"expected both new nodes to save a write within 25 s, got {answers()}"


judge(test)
