#!/usr/bin/env python3
"""After a site pauses with its host, a user whose deletion was confirmed logs in, reads, writes and makes a new administrator.

Usage: FILE ATOLL_BINARY [--control] [--short]

Promise: docs/users.md (a woken node waits until it is in touch with its host and the other sites, or 2 s have passed).
Trigger: a site pauses for 1.5 s and loses the packets of that time, as a suspended machine does, while another site, 100 ms away,
  deletes a user. With --short the pause is 0.6 s. The control has no pause.
Cause: trustProof (internal/role/member/users.go) asks only the node's own links to other sites. A node that is no gateway has none,
  so it takes the proof of a host that slept too. After a freeze under users.Patience, noteThaw asks for no answer at all.
"""

import signal
import sys

from lib.users import must
from lib.case import now, sleep
from lib.relayed import ThreadedMesh, run_threaded
from lib.resp import Conn

SITE = {f"a{i}": ("a", 64 - 8 * i) for i in range(4)}
NODES = SITE | {"b0": ("b", 8), "b1": ("b", 4)}
PASSWORD = "a-long-password"
RIGHTS = ["on", ">" + PASSWORD, "~*", "+@all"]


def test(mesh: ThreadedMesh, control: bool) -> tuple[bool, str]:
    mesh.delay = lambda a, b: 0.1 if a[0] != b[0] else 0
    mesh.up()
    mesh.must("a0", "SET", "patient", "private")
    for name in SITE:
        mesh.must(name, "GET", "patient")
    admin = Conn(mesh.resp["b0"])
    for user in ("root", "leaver0", "leaver1", "leaver2"):
        must(admin("ACL", "SETUSER", user, *RIGHTS))
    must(admin("AUTH", "root", PASSWORD))
    must(admin("ACL", "SETUSER", "default", "off"))
    paused = [] if control else [mesh.procs[name] for name in SITE]
    for user in ("leaver0", "leaver1", "leaver2"):
        sleep(6)
        began = now()
        if paused:
            mesh.split(list(SITE))
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        sleep(0.55 if "--short" in sys.argv else 1.5)
        must(admin("ACL", "DELUSER", user), 1)
        conns, served = {}, []
        for name in SITE:
            for command in (["GET", "patient"], ["SET", "note", "x"], ["ACL", "SETUSER", "heir", *RIGHTS]):
                conn = conns[f"{command[0]} on {name}"] = Conn(mesh.resp[name])
                conn.send(["AUTH", user, PASSWORD], command)
        mesh.split()
        for process in paused:
            process.send_signal(signal.SIGCONT)
        took = now() - began
        for what, conn in conns.items():
            try:
                if conn.reply() == "OK" and conn.reply() in ("private", "OK"):
                    served.append(f"{what} at {now() - began - took:.1f} s")
            except OSError:
                pass
        if served:
            sleep(3)
            return True, f"after {took:.2f} s the deleted {user} was served {served}, and the users are {admin('ACL', 'USERS')}"
    return False, "no deleted user was served"


run_threaded(NODES, test)
