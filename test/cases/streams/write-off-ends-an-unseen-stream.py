"""A site is written off after a split has cut its merge short. When it returns, the stream that it had made is gone (A44, A75).

Trigger: site b makes a stream in a split. In the merge site a gives it a long deadline, and so gets its head but no row. A second
split cuts that merge, and site b is written off. No app deletes anything. In the control site b is only forgotten.
Cause, by reading: the stream now counts as whole and has no row, so the host's tidying ends its head (tidyHead, in
internal/island/order/rows.go). mayRefill leaves streams out, so the entries that come later are neither shown nor conflicts.
"""

from lib.case import run, sleep
from lib.cutmerge import CutMerge


def test(binary: str, control: bool) -> tuple[bool, str]:
    with CutMerge(binary) as mesh:
        mesh.cut(far=[("XADD", "jobs", "*", "job", "far")], near=[("EXPIRE", "jobs", 9999)])
        sleep(2)
        mesh.save("a-1", [("ATOLL.FORGET", node, *([] if control else ["LOST"])) for node in ("b-0", "b-1")])
        sleep(6)
        mesh.heal()
        left = mesh.at("b-1").pipeline([("XRANGE", "jobs", "-", "+"), ("ATOLL.CONFLICTS", "jobs")])
        return "far" not in str(left), f"expected 'far' among the entries or the conflicts, and got {left}"


run(test)
