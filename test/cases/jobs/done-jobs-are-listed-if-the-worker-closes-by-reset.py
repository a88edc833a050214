"""ATOLL.POPPED lists, for a week, jobs that a healthy worker has read whole, if that closes with a reset. There is no fault here.

Promise (docs/lists.md): a job is listed if its worker's node has died, or if it "was sent to a worker whose machine had died or lost its link".
The page tells the operator to push such a job again, so these run twice. They also count in the store, and keep their list's life open.

Steps, 20 times: a client with SO_LINGER 0, which is Jedis's default, connects, sends a few commands, takes a job with BLPOP, and closes.
Expected: nothing is listed. Seen: all 20 jobs are. With --control it closes with a FIN. bin/atoll-0.6.0 does not have the bug.

Cause: a receipt now waits for TCP's acknowledgement (reviewHandovers). The client's kernel puts that off for 40 ms, and its reset comes first.
Linux takes no acknowledgement from a reset, so the handover is never settled.
"""

import socket
import struct

from lib.byhand import judge
from lib.case import SetupError, sleep
from lib.resp import Conn


def test(world, control):
    host, node = world.mesh("ab")
    host.ask("RPUSH", "jobs", *range(20))
    for job in range(20):
        worker = Conn(node.resp)
        worker.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", not control, 0))
        for _ in range(3):
            worker("PING")
        if (reply := worker("BLPOP", "jobs", 5)) != ["jobs", str(job)]:
            raise SetupError(reply)
        worker.close()
    sleep(5)
    listed = host.ask("ATOLL.POPPED", "jobs")
    return bool(listed), f"{len(listed)} of 20 jobs that their workers have read are listed"


judge(test)
