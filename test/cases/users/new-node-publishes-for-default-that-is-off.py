#!/usr/bin/env python3
"""O16, O26, O13: `default off` holds on every node, and reaches a node ahead of any data.

Trigger: a mesh has long had `default off`. A node starts with an empty disk, as a new one does. A client that has not logged in sends
PUBLISH before the node's first link is up. The node holds it, learns that `default` is off, and still delivers it to the mesh's
subscribers. PUBSUB CHANNELS likewise lists the mesh's channels. GET and SET, sent at the same moment, get NOAUTH.
The window lasts until the first link, for up to about 2 s. It showed on plain loopback too, in 1 of 2 starts.
Cause: internal/api/server/login.go, awaitsUsers holds only writes until logins.met, and a node with an empty disk misses nobody, so it
is not Seeking. permit (pipeline.go) does not check a call again once it has a question.
Fix: hold questions, and transactions that ask, as writes are held.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control's node keeps its disk.
"""

from lib.users import listening, login, must
from lib.byhand import World, judge, split
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc")
    must(a.ask("ACL", "SETUSER", "admin", "on", ">a-long-password", "~*", "&*", "+@all"))
    admin = login(a, "admin", "a-long-password")
    must(admin("ACL", "SETUSER", "default", "off"))
    must(admin("SUBSCRIBE", "alerts"), ["subscribe", "alerts", 1])
    c.stop()
    if not control:
        c.wipe()
    split([a, b], [c])  # for the moment that it takes to send a command
    c.start()
    listening(c)
    publisher, asker = Conn(c.resp), Conn(c.resp)
    publisher.send(("PUBLISH", "alerts", "from nobody"))
    asker.send(("PUBSUB", "CHANNELS"))
    split()
    admin.sock.settimeout(4)
    answers = []
    for conn in publisher, asker, admin:
        try:
            answers.append(conn.reply())
        except OSError:
            answers.append(None)
    published, channels, heard = answers
    return heard is not None or channels == ["alerts"], (
        f"expected refusals with default off; PUBLISH got {published!r}, PUBSUB CHANNELS {channels!r}, and another node's subscriber heard {heard!r}"
    )


if __name__ == "__main__":
    judge(main)
