"""When a site's network hands out new addresses, its nodes must keep one host, and save writes within 5 s (B12, B16).

Trigger: 30 nodes at their defaults share one network, and have found each other by beacons. All get addresses in a new
subnet within about 0.2 s, as when the router is replaced. Every node can reach every other from then on.
In the control each machine loses its address in the same way, and gets the same one back.
"""

import collections
import threading

from lib.lan import found, settle
from lib.byhand import judge
from lib.case import now, sleep
from lib.resp import Refusal

WATCH = 14


def take_locks(app, name, began, waits, grants):
    """Every app asks for the same lock in each fifth of a second."""
    saved, longest = began, 0
    while (at := now() - began) < WATCH:
        got = app("SET", f"{name}:{int(at * 5)}", "mine", "NX")
        longest = max(longest, now() - saved)
        if not isinstance(got, Refusal):
            saved = now()
        if got == "OK":
            grants.append(int(at * 5) / 5)
        sleep(0.15)
    waits.append(longest)


def test(world, control):
    machines = found(world, 30)
    for machine in machines:
        machine.start("--secret-file", machines[0].dir + "/secret")
    for subnet in 2, 3:
        settle(machines)
        sleep(3)
        conns, waits, grants = [machine.app() for machine in machines], [], []
        for machine in machines:
            machine.renumber(1 if control else subnet)
        began = now()
        apps = [threading.Thread(target=take_locks, args=[conn, f"lock:{subnet}", began, waits, grants]) for conn in conns]
        for app in apps:
            app.start()
        for app in apps:
            app.join()
        twice = sorted(at for at, count in collections.Counter(grants).items() if count > 1)
        if broken := bool(twice) or max(waits) > 5.5:
            break
    late = sum(wait > 5.5 for wait in waits)
    locks = f"{len(twice)} locks were granted twice" + (f", from {twice[0]} to {twice[-1]} s after the change" if twice else "")
    return broken, f"expected one host and no wait over 5 s; {locks}; {late} nodes waited longer, and the longest wait was {max(waits):.1f} s"


judge(test)
