"""A write whose connection was lost undoes its session's later confirmed DEL, HSET or PERSIST, though the app moved with IFLOST.

Promise: an uncertain write "never replaces a later saved write of its session", later increments count on top of it, and IFLOST
keeps that order after a lost connection (docs/retries.md; guarantees.md, "In order"); A7, A8, A40. write-order.md adds: "A later DEL
is a write even if the key is missing. A token carries this ... also for a write that had no answer."

Steps, on sites a (the host's) and b:
1. An app at b-2 takes its token and an IFLOST token, and sends a write to each of five keys. The host saves them,
   but the sites split before the answers have crossed the long link. b-2 crashes.
2. The app gives both tokens to b-0, and writes each key again. All five are confirmed.
3. Heal, and read.

Seen: the deleted lock and queue are back, with no conflict. A confirmed HSET loses to the earlier DEL, and a confirmed PERSIST
to the earlier SET ... EX, so that key expires. The increment is right. A recorded run met the first by itself,
at a power cut of all nodes. With --control the app waits for UNCERTAIN and takes its token before the crash.

Cause, from the code: Token.IfLost raises only Floor, which lifts a SET's stamp. A DEL of a missing key, and pins go by
Overwrites (order.TurnOf), which names keys. tokenIfLost cannot name any, and nothing stands for "any key", as anyID does for IDs.
"""

from lib.case import SetupError, run, sleep
from lib.up import Sites, radio, site

# What the key holds, the lost write, the confirmed one, a read, and its right answers.
KEYS = dict(
    lock=(None, ("SET", "me"), ("DEL",), ("GET",), [None]),
    queue=(None, ("RPUSH", "job"), ("DEL",), ("LLEN",), [0]),
    beds=(("SET", 40), ("SET", 100), ("INCRBY", 5), ("GET",), ["105", "45"]),
    patient=(("HSET", "name", "x"), ("DEL",), ("HSET", "ward", "3"), ("HGET", "ward"), ["3"]),
    note=(("SET", "x", "EX", 9000), ("SET", "y", "EX", 600), ("PERSIST",), ("TTL",), [-1]),
)


def commands(step):
    return [(row[step][0], key, *row[step][1:]) for key, row in KEYS.items() if row[step]]


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 16, 8, 4)], [radio("ab", rtt=700)]) as mesh:
        app = mesh.client("b-2")
        for command in commands(0):
            app.insist(*command)
        sleep(2)
        tokens = [app("ATOLL.SESSION")]
        tokens.append(app("ATOLL.SESSION", "IFLOST"))
        app.send(*commands(1))
        sleep(0.5)
        mesh.split("b")
        if control:
            if certain := [reply for _ in KEYS if not str(reply := app.reply()).startswith("UNCERTAIN")]:
                raise SetupError(f"a write was not uncertain: {certain}")
            tokens = [app("ATOLL.SESSION")]
        mesh.fault("kill", node="b-2")
        mesh.agree("b-0", "b-1")
        mesh.agree("a-0", "a-1")
        if mesh.client("a-0").insist("GET", "beds") != "100":
            raise SetupError("the lost writes did not reach the host")
        app = mesh.client("b-0")
        for token in tokens:
            app.insist("ATOLL.SESSION", token)
        for command in commands(2):
            app.insist(*command)
        mesh.fault("heal")
        mesh.fault("start", node="b-2")
        sleep(1)
        mesh.agree()
        sleep(6)
        undone = [f"{read[1]} is {got}" for read in commands(3) if (got := app.insist(*read)) not in KEYS[read[1]][4]]
        return bool(undone), f"{len(undone)} of 5 confirmed writes were undone by the session's earlier ones: {undone}"


run(test)
