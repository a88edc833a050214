"""An increment of a field that two islands ran under one ID counts zero times, if one of the runs lost to an earlier DEL.

Promises: A28 ("counts once after the merge"), B8.
Trigger: one split. The south deletes a hash to start a new tally. HINCRBY of a new field by 5 runs in the north, and is resent
under the same ID in the south. Both answer 5. After the merge the field is 0. The north's run is a conflict, as it should
be, but the south's is taken back too. A string counter in the same story ends as 5.
Cause: State.counts (internal/data/record/twins.go) takes a twin to be in the value if the row has seen its dot and has its base.
A run that the head hides passes that test, since both runs counted on a field that was never set.
Fix: count a twin only if the shown row has its origin's tally up to that run.
In the control nobody deletes the hash.
"""

from lib.case import run, sleep, until
from lib.up import Sites, radio, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        north, south = mesh.client("a-1"), mesh.client("b-1")
        south.insist("HSET", "served", "tea", 1)
        south.insist("SET", "plain", 1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        south.insist("DEL", "plain", *["served"] * (not control))
        for app in north, south:
            app.insist("ATOLL.ONCE", "field-1", "HINCRBY", "served", "meals", 5)
            app.insist("ATOLL.ONCE", "plain-1", "INCRBY", "plain", 5)
        mesh.fault("heal")
        mesh.agree()
        until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
        sleep(4)
        field, plain = south.insist("HGET", "served", "meals"), south.insist("GET", "plain")
        return field != "5", f"after one increment of 5 each, the field is {field} and the string {plain}"


run(test)
