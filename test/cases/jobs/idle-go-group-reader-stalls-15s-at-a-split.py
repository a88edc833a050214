"""An idle Go reader of a consumer group takes no entry for 15 s after a split, and then ends with ErrUncertain.

Promise (docs/guarantees.md; A10): a fault stops an island's writes for at most 5 s. docs/clients.md: "The client sends
writes under ATOLL.ONCE, except for Set and MSet", and "Do takes a BLOCK of any length".

Steps: a Go worker at the south waits in Do("XREADGROUP", ..., "BLOCK", 0, ...). The south is cut off. Once it has its own
host, an entry is added there.

Expected: the worker gets it at once. Seen: the call stays silent for about 10 s more, and then fails with ErrUncertain,
though there had been no entry to take.

Cause (read): `Client.block` (client/blocking.go) makes a new write of each turn of 0.75 s, so one always falls into the
split. `kinds` (client/call.go) lacks XREADGROUP, as it does XCLAIM, XAUTOCLAIM and MSETEX, so that has no ID, and the client
asks ATOLL.OUTCOME for all of RetryFor. This is the group's form of `idle-go-worker-stalls-15s-at-a-split`.

In the control the worker begins after the election.
"""

from clients._goapp import App
from lib.case import now, run, sleep
from lib.up import Client, SteadySites, radio, site

READ = ["XREADGROUP", "GROUP", "g", "me", "BLOCK", 0, "STREAMS", "jobs", ">"]


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:
        south = Client(mesh.nodes["b-0"]["resp"])
        with App(mesh.dir, mesh.nodes["b-1"]["resp"], mesh.nodes["b-0"]["resp"]) as worker:
            south.insist("XGROUP", "CREATE", "jobs", "g", "$", "MKSTREAM")
            call = None if control else worker.begin(*READ)
            sleep(2.1)
            mesh.split("b")
            mesh.settle(["b-0", "b-1"])
            call = call or worker.begin(*READ)
            south.insist("XADD", "jobs", "*", "job", 1)
            added = now()
            result = worker.end(call)
            waited = now() - added
        return waited > 5 or not result["value"], f"{waited:.1f} s after the entry was added, the call gave {result['error'][:70] or 'it'}"


run(test)
