"""After one short pause of the host, a healthy node drops all later increments of clients that close before the reply.

Promise: a write runs even if its client has closed, unless its node has just stalled. A look-alike of a resend is refused only once.
A fix caused it; 0.4.0 counts all.
Trigger: an app on another node sends INCR and closes, again and again. The host pauses for 0.6 s. So with XADD.
Cause: a stall of the island now leaves a closed client's increment in doubt (internal/api/guard/saving.go). The next is refused
as its resend. That client does not read its reply either, so the doubt passes on to the next, with a new window each time.
In the control the host does not pause.
"""

import signal

from _unawaited import NODES, count, total
from lib.relayed import ThreadedMesh, run_threaded


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    host = mesh.procs[mesh.up()["b1"]["host"]]
    count(mesh, "b1", 20, 0.05)
    if not control:
        host.send_signal(signal.SIGSTOP)
    count(mesh, "b1", 12, 0.05)
    host.send_signal(signal.SIGCONT)
    before = total(mesh, "b1")
    count(mesh, "b1", 30, 0.5)
    got = total(mesh, "b1") - before
    return got < 18, f"{got} of 30 later increments counted, though only 12 were sent in the pause"


run_threaded(NODES, test)
