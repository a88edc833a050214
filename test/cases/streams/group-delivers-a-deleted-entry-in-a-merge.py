"""In a merge, XREADGROUP on a large stream hands out an entry that the same connection has deleted (B9, B10, A15).

Trigger: a stream has over 128 KiB. In a split, an app at the far site cancels a job with XDEL. In the merge its XREADGROUP
gets that job. While any node runs 0.4.0, a stream of any size does the same. 0.4.0 has it too.
Cause: deliverNew (internal/data/stream/groups.go) lacks only UsefulRows, and viewOfStream (internal/island/order/streams.go)
completes only the rows of groups. So an entry is delivered from the host's old copy, with no look at the coming records.
The control lets the merge end first.
"""

from lib.merging import Merging
from lib.case import run


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        app = mesh.client("b-1")
        app.insist("XGROUP", "CREATE", "jobs", "crew", 0, "MKSTREAM")
        ids = [app.insist("XADD", "jobs", "*", "text", "x" * 4000) for _ in range(40)]
        mesh.part()
        app.insist("XDEL", "jobs", ids[20])
        mesh.meet()
        if control:
            mesh.merged()
        given = [entry[0] for entry in app.insist("XREADGROUP", "GROUP", "crew", "ana", "COUNT", 25, "STREAMS", "jobs", ">")[0][1]]
        return ids[20] in given, f"the deleted job was {'' if ids[20] in given else 'not '}among the {len(given)} delivered"


run(test)
