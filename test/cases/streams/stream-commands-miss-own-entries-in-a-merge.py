"""In a merge, XDEL, XACK and XTRIM give 0 and do nothing, and XREADGROUP gives NOGROUP, for what the same connection has saved.

Promise: B9, A6 and A11: a client's writes build on its own earlier ones, and once islands share a host, deletes act on what both saved.
Trigger: one split and heal. While the merge runs, the far site's app adds an entry, and then sends one of those commands.
Cause: the XADD brings the stream's head to the host without its rows. sequencer.rowsOf (internal/island/order/streams.go) then
leaves Rows.Behind false, though Rows.Holds says that rows are missing, so relyOnAbsence no longer refuses.
Fix: set Behind whenever the stream is not whole.
Seen: in 4 of 4 runs. The control leaves out the XADD in the merge, and the commands then wait for its end.
"""

from lib.merging import Merging
from lib.case import run, sleep


def test(_, control):
    with Merging() as mesh:
        app = mesh.client("b-1")
        mesh.part()
        first, second = [app.insist("XADD", "jobs", "*", "n", n) for n in (1, 2)]
        app.insist("XGROUP", "CREATE", "jobs", "crew", 0)
        app.insist("XREADGROUP", "GROUP", "crew", "ann", "STREAMS", "jobs", ">")
        mesh.meet()
        if not control:
            app.insist("XADD", "jobs", "*", "n", 3)
        sleep(0.3)

        def answer(*words):
            for _ in range(100):
                if not str(reply := app(*words)).startswith("TRYAGAIN"):
                    break
                sleep(0.2)
            return reply

        got = [answer("XDEL", "jobs", second), answer("XACK", "jobs", "crew", first)]
        got.append(answer("XREADGROUP", "GROUP", "crew", "bob", "STREAMS", "jobs", 0))
        return got != [1, 1, [["jobs", []]]], f"expected 1, 1 and no entries from XDEL, XACK and XREADGROUP, and got {got}"


run(test)
