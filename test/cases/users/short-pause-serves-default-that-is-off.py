#!/usr/bin/env python3
"""A node that was paused for under 1 s serves a client with no login, which connects after `default off` was confirmed.

Usage: FILE ATOLL_BINARY [--control]

Promise: O24 (at a confirmation, each node of the island has the change or has had 1 s), docs/users.md (a woken node waits).
Trigger: a keeper pauses for about 0.7 s while the mesh gets its first users. The control has no pause.
Cause: in a mesh with no users, justWoke (internal/api/server/doubt.go) ignores a stall under users.Patience, since the change
  should wait that out. But the neighbours drop the link after about 0.3 s, and Spreader.LinkDown then ends the wait.
"""

import signal

from lib.users import login, must
from lib.byhand import World, judge
from lib.case import now, sleep
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _, c = world.mesh("abc")
    c.ask("SET", "patient", "private")
    sleep(3)
    admin, began = Conn(a.resp), now()
    if not control:
        c.process.send_signal(signal.SIGSTOP)
    sleep(0.6)
    must(admin("ACL", "SETUSER", "root", "on", ">a-long-password", "~*", "+@all"))
    must(admin("ACL", "SETUSER", "default", "off"))
    commands = [["ATOLL.PEEK", "patient"], ["GET", "patient"], ["SET", "note", "by a stranger"]]
    strangers, replies = [Conn(c.resp) for _ in commands], []
    for stranger, command in zip(strangers, commands):
        stranger.send(command)
    c.process.send_signal(signal.SIGCONT)
    paused = now() - began
    for stranger in strangers:
        try:
            replies.append(stranger.reply())
        except OSError:
            replies.append("closed")
    sleep(2)
    note = login(a, "root", "a-long-password")("GET", "note")
    return "private" in str(replies) or note is not None, f"expected NOAUTH; after {paused:.2f} s the replies were {replies}, and the note is {note!r}"


judge(test)
