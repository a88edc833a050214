#!/usr/bin/env python3
"""O25: a connection ends when its user is deleted.

Trigger: the connection waits in XREAD BLOCK 0 (or XREADGROUP). After ACL DELUSER it stays open, with no answer, for as long as the stream
is quiet. The next entry gets it NOAUTH, so no data leaks. There is no fault.
Cause: internal/api/server/blocking.go, waitIsOver does not look at c.authed, and serve (conn.go) closes only once the queue is empty.
Fix: end the wait with NOAUTH when followRoster has ended the login.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control's connection is idle.
"""

from lib.users import login, must
from lib.byhand import World, judge
from lib.case import sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    must(a.ask("ACL", "SETUSER", "reader", "on", ">a-long-password", "~*", "+@read"))
    reader = login(b, "reader", "a-long-password")
    if not control:
        reader.send(("XREAD", "BLOCK", 0, "STREAMS", "reports", "$"))
    sleep(1)
    must(a.ask("ACL", "DELUSER", "reader"), 1)
    reader.sock.settimeout(6)
    try:
        reader.file.read()
    except TimeoutError:
        return True, "expected the deleted user's connection to end; it is still open after 6 s"
    except OSError:
        pass
    return False, "expected the deleted user's connection to end, and it did"


if __name__ == "__main__":
    judge(main)
