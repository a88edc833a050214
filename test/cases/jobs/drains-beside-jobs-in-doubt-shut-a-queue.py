"""After 256 jobs in doubt, each with a RENAME of its list beside it, the list takes no push. Before that, each job costs the host up to 100 ms.

Promise (docs/lists.md): a job that was sent to a dead worker is only listed by ATOLL.POPPED, for a week. docs/commands.md has no limit on those,
and TRYAGAIN is for a passing state.

Steps, on three keepers, up to 300 times: push two jobs; a worker whose link has just died takes one with BLPOP; an app renames the list
to take the rest as a batch.
Expected: all pushes are saved. Seen: from about the 257th on, each gets "TRYAGAIN the host lacks records", though no node is away.
With --control the app takes the rest with LPOP. bin/atoll-0.6.0 does not have the bug.

Cause, when it was found: no add joins a life that has a removal (Head.Rejoinable). So each such job keeps a life and a removal in the head until its
receipt, a week later. The head passes maxHeadBytes, and closeRows refuses adds (CrowdedBy).
"""

import socket
import subprocess

from lib.byhand import judge
from lib.case import SetupError, need, sleep, within
from lib.resp import Conn, Refusal


def test(world, control):
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SetupError("run this in a network namespace of its own, as test/cases/run does")
    host, node, _ = world.mesh("abc")
    app, workers = Conn(host.resp, 30), [Conn(node.resp) for _ in range(300)]
    rule = f"table ip dead {{ chain in {{ type filter hook input priority 0; tcp sport {node.resp} drop; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
    for done, worker in enumerate(workers):
        if isinstance(app("RPUSH", "jobs", "a", "b"), Refusal) and not within(30, lambda: app("RPUSH", "jobs", "a", "b") == 2, 1):
            return True, f"after {done} jobs in doubt, pushes got this for 30 s: {app('RPUSH', 'jobs', 'a')}"
        worker.send(("BLPOP", "jobs", 0))
        need(10, "the worker took nothing", lambda: app("LLEN", "jobs") == 1, every=0.002)
        app("LPOP", "jobs") if control else app("RENAME", "jobs", "batch")
    sleep(1)
    return False, "all 300 pushes were saved"


judge(test)
