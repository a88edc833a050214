"""In a merge, a group passes over the entries that the same connection added, once the stream has a newer one (B9, A6).

Trigger: one split, in which the far site's app queues 300 small jobs. In the merge it adds one more, and a moment later reads the queue.
It gets the new job first. If the other site has added a job instead, it gets that one, and then nil.
Cause: mayMiss (internal/data/stream/groups.go) trusts the sample, which is the far keeper's newest entry (Store.Roster).
By then that is one which the host has sent it, and says nothing of the far site's own run.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        app = mesh.client("b-1")

        def next_job(queue: str) -> str | None:
            got = app.insist("XREADGROUP", "GROUP", "crew", "ann", "COUNT", 1, "STREAMS", queue, ">")
            return got and got[0][1][0][1][1]

        for queue in "own", "shared":
            app.insist("XGROUP", "CREATE", queue, "crew", 0, "MKSTREAM")
        mesh.part()
        for n in range(300):
            app.insist("XADD", "own", "*", "n", n)
            app.insist("XADD", "shared", "*", "n", n)
        mesh.client("a-1").insist("XADD", "shared", "*", "n", "near")
        mesh.meet()
        if control:
            mesh.merged()
        app.insist("XADD", "own", "*", "n", "new")
        sleep(0.5)
        own, shared = next_job("own"), [next_job("shared"), next_job("shared")]
        broken = own != "0" or "0" not in shared
        return broken, f"after the jobs 0 to 299, a group first gave {own} where the app had added one more, and {shared} where the other site had"


run(test)
