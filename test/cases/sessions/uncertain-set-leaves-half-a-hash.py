"""An uncertain SET over a hash takes half its effect: its value loses to the app's next edit, but the hash's other fields are gone.

Promise: an uncertain write "takes effect once or not at all" (docs/guarantees.md), and a merge leaves no half of a record
(docs/merging.md); A4, A67, A69. write-order.md says that a later edit overrules such a SET, and excepts only a DEL.

Steps, on sites a (the host's) and b:
1. Two hashes have the fields name and ward. An app at b sends SET for both keys. The host saves that, but the sites split first.
2. After UNCERTAIN the app moves to b-0 with its token. It sends HSET ward to one hash, and HDEL of a missing field to the other.
3. Heal, and read.

Expected: the whole hash, or else the string. Seen: the first hash has only its ward, and the second key is missing altogether,
after an HDEL that answered 0. The history has the SET's value, but no field.
Sets, sorted sets, lists and streams lose their members alike.
With --control step 2 writes nothing.

Cause, from the code: the pin lifts the hash above the SET (Head.pinnedRank), but the SET's removal in the head still takes every
cell that it had seen (Head.fateIn asks the removals first), and a removed cell is no conflict.
"""

from lib.case import SetupError, run, sleep
from lib.resp import as_map
from lib.up import Sites, radio, site

EDITS = dict(edited=("HSET", "edited", "ward", 7), untouched=("HDEL", "untouched", "no-such-field"))


def test(binary, control):
    with Sites([site("a", 64, 32), site("b", 16, 8, 4)], [radio("ab", rtt=700)]) as mesh:
        app = mesh.client("b-2")
        for key in EDITS:
            app.insist("HSET", key, "name", "Ana", "ward", 3)
        sleep(2)
        app.send(*[("SET", key, "discharged") for key in EDITS])
        sleep(0.5)
        mesh.split("b")
        if not all([str(app.reply()).startswith("UNCERTAIN") for _ in EDITS]):
            raise SetupError("a write was not uncertain")
        token = app("ATOLL.SESSION")
        mesh.agree("b-0", "b-1", "b-2")
        if mesh.client("a-0").insist("TYPE", "edited") != "string":
            raise SetupError("the SET did not reach the host")
        app = mesh.client("b-0")
        app.insist("ATOLL.SESSION", token)
        for edit in [] if control else EDITS.values():
            app.insist(*edit)
        mesh.fault("heal")
        mesh.agree()
        sleep(6)
        halves = {}
        for key in EDITS:
            if app.insist("TYPE", key) != "string" and "name" not in (fields := app.map("HGETALL", key)):
                halves[key] = fields, "history", [as_map(loser)["value"] for loser in app.insist("ATOLL.CONFLICTS", key)]
        return bool(halves), f"{len(halves)} of 2 keys are neither the string nor the hash: {halves}"


run(test)
