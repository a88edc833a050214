"""A stock of 3 gives out 4 units after a transaction with two takes is resent in another island.

Promises: A71 (a stock never gives out more than it was given), A28, A63.
Trigger: an app sends two takes of one stock under ATOLL.ONCE, does not use the answer, and resends across a split. The first island
had a share for one take, and the second grants both. The merge counts one unit, so the other can be taken again.
Cause: State.surplus (internal/data/record/twins.go) spares the twin with the lowest dot, whatever the twins have moved, and
stock_twins.go gives back all of the other's units. Dots are random, so the case plays the story in both directions.
Fix: spare the run that took the most.
In the control both islands grant both takes.
"""

from lib.case import SetupError, run, sleep, until
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        apps, small = {name: mesh.client(name + "-1") for name in "ab"}, 2 if control else 1
        stocks = {"beds": "ab", "cots": "ba"}
        for key, (first, second) in stocks.items():
            apps["b"].insist("ATOLL.STOCK", key, first, small, second, 2)
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        sleep(2)
        for key, order in stocks.items():
            answers = [apps[name].insist("ATOLL.ONCE", "book-" + key, "ATOLL.EXEC", *(3, "ATOLL.TAKE", key, 1) * 2) for name in order]
            if answers[-1] != [small + 1, small]:
                raise SetupError(f"the resend got {answers[-1]}")
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(3)
        given = {key: 2 + sum(isinstance(apps["a"]("ATOLL.TAKE", key, 1), int) for _ in range(4)) for key in stocks}
        return max(given.values()) > small + 2, f"stocks of {small + 2} gave out {given}"


run(test)
