"""A blocked worker whose machine has lost power or its link takes the next job, and ATOLL.POPPED does not list it.

Promise (docs/lists.md): a job is lost only "if its worker dies after the pop, or with the reply to a pop that does not block".
A machine that loses power sends no FIN, and Linux accepts a write to its socket all the same.
Steps: a worker blocks in BLPOP. All its packets are then dropped, and its socket is destroyed. Two seconds later a job is pushed.
After three more the packets pass again, so the node gets a reset for a reply that was never acknowledged.
The control lets the worker's close through.
Expected: the job is in the list, or ATOLL.POPPED lists it. Seen: it is nowhere.
"""

import socket
import struct
import subprocess

from lib.byhand import judge
from lib.case import SetupError, need, sleep, within
from lib.resp import Conn


def drop(port=None):
    rules = f"tcp sport {port} drop; tcp dport {port} drop; " if port else ""
    text = f"table ip dead\ndelete table ip dead\ntable ip dead {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test(world, control):
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SetupError("run this in a network namespace of its own, as test/cases/run does")
    host, node = world.mesh("ab")
    worker = Conn(node.resp)
    worker.send(("BLPOP", "jobs", 0))
    need(10, "the worker did not block", lambda: "blocked_clients:1" in node.ask("INFO", "clients"))
    if not control:
        drop(worker.sock.getsockname()[1])
    worker.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    worker.close()
    sleep(2)
    host.ask("RPUSH", "jobs", "job-1")
    sleep(3)
    drop()
    need(40, "the node kept the connection", lambda: "cmd=blpop" not in node.ask("CLIENT", "LIST"))

    def found():
        return (host.ask("LRANGE", "jobs", 0, -1), host.ask("ATOLL.POPPED", "jobs"))

    kept = within(5, lambda: "job-1" in str(found()))
    return not kept, "the list has {}, and ATOLL.POPPED gives {}".format(*found())


judge(test)
