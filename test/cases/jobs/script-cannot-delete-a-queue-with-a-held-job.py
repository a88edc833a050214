"""A script that reads a queue's length and deletes it is refused for as long as one job of that queue is held.

Promise (docs/commands.md, Limits): "DEL and EXPIRE take any size."

Steps: a list has 9,000 short jobs. A worker takes one with BLPOP, and its receipt is late. That is so for 50 ms or more after each pop,
so all the time on a busy queue, and for a week after a node's crash. Here the worker's link is down.
A script then runs LLEN and DEL on the list.
Expected: the list is deleted. Seen: "ERR the script took too much time or memory". With --control the worker's link is up.
bin/atoll-0.6.0 does not have the bug.

Cause: removeAroundHolds turns a DEL that follows a read into one write for each member, and charges those to the request.
For the same reason a RENAME of a sorted set of 2,000 members of 500 bytes gets "ERR too much old data" only while one is held.
"""

import socket
import subprocess

from lib.byhand import judge
from lib.case import SetupError, need, sleep
from lib.resp import Conn

PURGE = "local n = redis.call('LLEN', KEYS[1]) redis.call('DEL', KEYS[1]) return n"


def test(world, control):
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SetupError("run this in a network namespace of its own, as test/cases/run does")
    host, node = world.mesh("ab")
    for first in range(0, 9000, 500):
        host.ask("RPUSH", "jobs", *range(first, first + 500))
    worker = Conn(node.resp)
    if not control:
        rule = f"tcp dport {worker.sock.getsockname()[1]} drop;"
        subprocess.run(["nft", "-f", "-"], input=f"table ip dead {{ chain in {{ type filter hook input priority 0; {rule} }}; }}\n", text=True, check=True)
    worker.send(("BLPOP", "jobs", 0))
    need(10, "the worker took nothing", lambda: host.ask("LLEN", "jobs") == 8999)
    sleep(1)
    reply = host.once("EVAL", PURGE, 1, "jobs")
    return reply != 8999, f"the script gave {reply}"


judge(test)
