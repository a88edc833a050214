#!/usr/bin/env python3
"""A node must not refuse a waiting script's write of a new key because it has written other keys.

Twenty scripts connect, as `slow-command | nc -N` does. An import of 100,000 other keys runs on their node. Each script then sends a SET of a key
that nobody has written, closes its sending side, and reads the reply. There is no fault.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control imports on another node)
"""

import os
import socket
import subprocess

from lib.case import run
from lib.resp import Refusal, encode
from lib.up import Mesh

NODE, SCRIPTS, KEYS = "a-2", 20, 100_000


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        with open(os.path.join(m.dir, "keys.csv"), "w") as f:
            f.write("key,value\n" + "".join(f"k{i},1\n" for i in range(KEYS)))
        scripts = [m.conn(NODE) for _ in range(SCRIPTS)]
        subprocess.run([m.binary, "import", f.name, "--resp", m.nodes["a-1" if control else NODE]["resp"]], capture_output=True, check=True, timeout=60)
        replies = []
        for i, c in enumerate(scripts):
            c.sock.sendall(encode("SET", f"report:{i}", "done"))
            c.sock.shutdown(socket.SHUT_WR)
            replies.append(c.reply())
        refused = [reply for reply in replies if isinstance(reply, Refusal)]
        return bool(refused), f"{len(refused)} of {SCRIPTS} writes of new keys were refused {set(refused) or ''}"


run(main)
