"""Counts that both sides begin after an expiry do not add up, and one side's ended window removes the other's running one.

Promises: A59 (merging.md: "If both count on a key after it has expired, their new counts add up"), A57 ("Expiring is not a delete").
Trigger: one split that outlasts a window of modelling.md's rate limiter. Each side's first window ends, and each begins another.
(1) Both are running at the merge: 3 and 5 calls give 5, and a conflict. (2) The south's has ended, and the north's has minutes
left: the key is missing, so the north's limit starts again. Fields of a hash add up in case 1.
Cause: Sibling.reborn (internal/data/record/expiry.go) names a new era after the deadline that ended. Each side set its own, so the
eras differ, and base.compare (sibling.go) lets the greater one win as a SET would, even if it has ended too.
Fix: fold the running eras of one base, and never let an ended one beat a running one.
In the control the first window begins before the split, so both sides end the same deadline.
"""

from lib.case import SetupError, run, sleep, until
from lib.up import Sites, radio, site

LIMITER = "local n = redis.call('INCR', KEYS[1]) redis.call('EXPIRE', KEYS[1], ARGV[1], 'NX') return n"
KEYS = "both-running", "one-ended"


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        north, south = mesh.client("a-1"), mesh.client("b-1")
        for key in KEYS * control:
            south.insist("EVAL", LIMITER, 1, key, 2)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        for app in north, south:
            for key in KEYS * (not control):
                app.insist("EVAL", LIMITER, 1, key, 2)
            sleep(0.2)
        sleep(2.5)
        counts = [
            [app.insist("EVAL", LIMITER, 1, key, seconds) for _ in range(calls)][-1]
            for app, key, calls, seconds in ((north, KEYS[0], 3, 600), (south, KEYS[0], 5, 600), (north, KEYS[1], 3, 600), (south, KEYS[1], 1, 1))
        ]
        if counts != [3, 5, 3, 1]:
            raise SetupError(f"the second windows counted {counts}")
        sleep(1.5)
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(2)
        both, one = (north.insist("GET", key) for key in KEYS)
        return both != "8" or one is None, f"3 and 5 calls merged as {both}; 3 calls with ten minutes left, beside an ended window, as {one}"


run(test)
