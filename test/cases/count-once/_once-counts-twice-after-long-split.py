#!/usr/bin/env python3
"""An increment that two islands ran under one ID stays doubled after a long, busy split ("Once" in docs/guarantees.md; A28 names the limit).

Trigger: the increment runs on both sides, 250,000 other IDs follow on one, and the split lasts 13 minutes. The control has 1,000 other IDs.
A run takes 14 minutes, since a note is dropped only after its window of 10.
Cause: Store.HoldCounts (internal/storage/store/twins.go) drops the oldest notes past maxOverdueBytes. Those are from the start of the
split, when resends are likeliest.
Suggested fix: keep the minutes around each node's leaving before any others, or keep overdue notes on disk.
It showed in 2 of 2 runs.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, SetupError, conclude, now, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site

OTHERS, RATE, SPLIT = 1_000 if CONTROL else 250_000, 5000, 13 * 60


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab")]) as mesh:
        left, moved = mesh.client("a-1"), mesh.client("b-0")
        left.insist("SET", "beds", "40")
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        left.insist("ATOLL.ONCE", "admit", "DECR", "beds")
        moved.insist("ATOLL.ONCE", "admit", "DECR", "beds")
        began = now()
        for first in range(0, OTHERS, 200):
            batch = [("ATOLL.ONCE", f"meal-{i:027}", "INCR", f"meals:{i % 50}") for i in range(first, first + 200)]
            while batch := [c for c, reply in zip(batch, left.pipeline(batch)) if isinstance(reply, Refusal)]:
                if now() > began + SPLIT:
                    raise SetupError("the other increments were refused")
                sleep(0.2)
            sleep(max(0, began + first / RATE - now()))
        sleep(began + SPLIT - now())
        mesh.fault("heal")
        mesh.agree()
        def read():
            return {mesh.client(n).insist("GET", "beds") for n in mesh.nodes}
        sleep(10)
        within(30, lambda: read() == {"39"}, 1)
        last, meals = read(), sum(map(int, mesh.client("b-0").insist("MGET", *(f"meals:{i}" for i in range(50)))))
        if meals != OTHERS:
            raise SetupError(f"the merge brought {meals} of {OTHERS} other increments")
        return last != {"39"}, f"one DECR of 40 ran in both islands under one ID, {OTHERS} other IDs followed, and the split lasted {SPLIT} s: expected 39, got {last}"


if __name__ == "__main__":
    conclude(test)
