"""After a move with IFLOST, a counter survives another app's earlier DEL, but loses the deadline that its app then gave it.

Promise: a confirmed write stands, or is listed (B15), and a session's writes keep their order (A7).
In either order of the two apps' writes, the key ends with a deadline or is gone.

Steps, on sites a and b:
1. A rate limiter's key is 93, with a deadline. Split. An app at a-1 deletes it.
2. Another app takes an IFLOST token at a-2, which crashes. It moves to b-1, and sends INCRBY 55 and EXPIRE 10000. Both are confirmed.
3. Heal, and read.

Seen: the key is 55 and has no deadline, so it never ends. New for IFLOST: with bin/atoll-0.6.0 the key is gone, and 148 is listed.
With --control the app moves with an ordinary token only.

Cause, from the code: every key is in doubt, so the increment is added to any delete before the ceiling, also another
app's. The EXPIRE's pin overrules only the session's own writes, so the deadline stays with the life that was deleted.
"""

from lib.case import run, sleep
from lib.up import Sites, radio, site


def test(binary, control):
    with Sites([site("a", 64, 32, 4), site("b", 48, 24)], [radio("ab")]) as mesh:
        app = mesh.client("a-2")
        app.insist("INCRBY", "calls", 93)
        app.insist("EXPIRE", "calls", 10000)
        sleep(3)
        tokens = [app("ATOLL.SESSION")]
        mesh.split("b")
        mesh.agree("a-0", "a-1", "a-2")
        mesh.agree("b-0", "b-1")
        mesh.client("a-1").insist("DEL", "calls")
        if not control:
            tokens.append(app("ATOLL.SESSION", "IFLOST"))
        mesh.fault("kill", node="a-2")
        app = mesh.client("b-1")
        for token in tokens:
            app.insist("ATOLL.SESSION", token)
        sleep(2)
        app.insist("INCRBY", "calls", 55)
        app.insist("EXPIRE", "calls", 10000)
        mesh.fault("heal")
        mesh.fault("start", node="a-2")
        sleep(1)
        mesh.agree()
        sleep(8)
        value, left = app.insist("GET", "calls"), app.insist("TTL", "calls")
        return left == -1, f"the key is {value}, with TTL {left} and {len(app.insist('ATOLL.CONFLICTS', 'calls'))} conflicts"


run(test)
