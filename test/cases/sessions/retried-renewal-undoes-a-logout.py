"""A renewal that is sent again after UNCERTAIN brings back a key that another app has deleted, or its old value.

Promises: A57 (DEL beats a renewal), A42, A35. A fix caused it; in 0.4.0 the DEL and the SET hold.
Trigger: one split leaves EXPIRE login 900 uncertain, and the app sends it again. Just as the link drops, another app saves DEL login.
After the merge the login is valid again. Likewise a SET that resets a counter is undone by INCR (uncertain), then EXPIRE.
Cause: pinDeadline (internal/data/record/pin.go) raises the rank after any doubt. An uncertain EXPIRE or INCR makes no base,
so there is nothing of the app's own to outrank, and pin.timed would be enough.
In the control the first writes are answered before the split.
"""

from _doubt import Doubt
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Doubt() as mesh:
        mesh.cut(("SET login ann EX 600", "EXPIRE login 900"), ("SET tries 40", "INCR tries"), answered=control)
        mesh.near.insist("ATOLL.EXEC", 2, "DEL", "login", 3, "SET", "tries", 0)
        mesh.await_islands()
        for app, key in zip(mesh.apps, ("login", "tries")):
            app.insist("EXPIRE", key, 900)
        mesh.merge()
        got = mesh.near.insist("MGET", "login", "tries")
        return got != [None, "0"], f"expected the login gone and the count reset, [None, '0']; got {got}"


run(test)
