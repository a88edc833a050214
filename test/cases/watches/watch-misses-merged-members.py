"""WATCH does not notice members that a merge adds to a set, so a guarded DEL removes saved members that nobody has seen.

Promise: A62 (EXEC gives nil if a watched key has changed), A11, and B15: the members end in neither value nor history.
Trigger: one split and heal. Any app adds to the set while the merge runs. Another takes the set's members in the usual way:
WATCH, SMEMBERS, MULTI, DEL, EXEC.
Cause: for that add the host fetches the far site's head of the set (step.complete, internal/island/order/unmerged.go), so the
key's version covers members that have not arrived. SMEMBERS is served without them, and their arrival does not move the
version. sequencer.require (internal/island/order/derived.go) compares only versions, and the DEL counts them as seen.
Fix: answer WATCH with STALE while the node lacks rows that the collection's head names, or fail the EXEC.
Seen: in 4 of 4 runs. In the control nobody adds during the merge.
"""

from lib.merging import Merging
from lib.case import run
from lib.resp import Refusal


def test(_, control):
    with Merging() as mesh:
        near, far, keys = mesh.client("a-1"), mesh.client("b-1"), [f"requests:{i}" for i in range(8)]
        for key in keys:
            near.insist("SADD", key, "old")
        mesh.part()
        for key in keys:
            far.insist("SADD", key, "far")
        mesh.meet()
        taken = {}
        for key in keys:
            if not control:
                near.insist("SADD", key, "near")
            watching, members = near("WATCH", key), near("SMEMBERS", key)
            if isinstance(watching, Refusal) or isinstance(members, Refusal):
                near("UNWATCH")
            elif near.pipeline([("MULTI",), ("DEL", key), ("EXEC",)])[-1] == [1]:
                taken[key] = members
        mesh.merged()
        lost = [k for k in keys if "far" not in taken.get(k, []) + far.insist("SMEMBERS", k) and "'far'" not in repr(far.insist("ATOLL.CONFLICTS", k))]
        example = f": {lost[0]} was taken as {taken[lost[0]]}" if lost else ""
        return bool(lost), f"expected each saved member to be taken, left or listed; {len(lost)} of {len(keys)} are nowhere{example}"


run(test)
