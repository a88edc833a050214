#!/usr/bin/env python3
"""An uncertain write never replaces a later saved write of the same running node (A7), and a saved write is not lost (B5).

Trigger: plain use, with no fault and no proxy. An app aborts a POST /v1/scripts whose script only does a SET, and then saves a new
value on an open connection to the same node, and gets OK. The script runs last, and the saved value is in neither key nor history.
Likewise an aborted PUT of a sorted set's member puts back a job that the app's later ZPOPMIN has taken.
Cause: internal/api/server/beneath.go. beneathRivals returns a command whole, to run last, at any record.Declare, even if a plain SET
hides its key. For the pop, guard.Rivals notes only the collection, and not the member that the host picks.
W8 of the census has the same effect for "RENAME or other key-testing" commands, with no script; these two test nothing.
It showed in every run, in most of the 20 tries.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control aborts a PUT instead of a script, and uses ZREM instead of ZPOPMIN)
"""

import json

from lib.case import SetupError, run, sleep
from lib.resp import Conn
from lib.up import Mesh, site


def abort(address: str, line: str, body: str) -> None:
    c = Conn(address)
    c.sock.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
    c.sock.recv(4096)
    c.sock.sendall(f"{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    c.close()


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[site("a", 64, 32, 16)])) as m:
        app, web, lost, back = m.conn("a-1"), m.nodes["a-1"]["http"], 0, 0
        for n in range(20):
            key, jobs = f"bed{n}", f"jobs{n}"
            script = json.dumps(dict(script="return redis.call('SET', KEYS[1], 'old')", keys=[key]))
            abort(web, *((f"PUT /v1/keys/{key}", "old") if control else ("POST /v1/scripts", script)))
            if app("SET", key, "new") != "OK" or app("ZADD", jobs, 1, "job") != 1:
                raise SetupError("a write was refused")
            abort(web, f"PUT /v1/keys/{jobs}?type=zset&member=job", "2")
            app("ZREM", jobs, "job") if control else app("ZPOPMIN", jobs)
            sleep(0.2)
            lost += app("GET", key) == "old" and app("ATOLL.CONFLICTS", key) == []
            back += app("ZCARD", jobs)
        return lost + back > 0, f"of 20 saved SETs, {lost} were replaced by the aborted request, with no history; of 20 jobs taken, {back} came back"


run(main)
