#!/usr/bin/env python3
"""O21, O26: scans leave out the keys that a user cannot read, and a change of users reaches a node ahead of any data.

Trigger: while a node is away, a user's keys are narrowed from `~*` to `~beds:*`, and then keys that it must not see are written. The user
sends SCAN as the node comes back. The node holds the SCAN, learns the new rights, fetches the new data, and then lists the hidden keys.
The node returns in two ways: from a restart, and with an empty disk, as a new node has. There the user is a `default` that was limited at any earlier time.
KEYS and GET, sent at the same moment, keep to the new rights.
Cause: internal/api/server/scan.go, readQuery works out k.window once, with the rights from before the wait, and list filters only if that is set.
ATOLL.WRITTEN and ATOLL.CONFLICTED share the code.
Fix: read the query again when the connection's user has changed, and always drop the entries that c.hides.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control sends its commands 2 s after the node is back.
"""

from lib.users import listening, login, must, serving
from lib.byhand import World, judge, split
from lib.case import sleep
from lib.resp import Conn


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c = world.mesh("abc")
    must(a.ask("ACL", "SETUSER", "admin", "on", ">a-long-password", "~*", "+@all"))
    admin, leaks = login(a, "admin", "a-long-password"), {}
    must(admin("SET", "beds:north", "12"))

    def narrow(user, way):
        must(admin("ACL", "SETUSER", user, "resetkeys", "~beds:*"))
        must(admin("SET", "patient:" + way, "private"))

    def ask(way, connect):
        commands = [("SCAN", 0, "COUNT", 100), ("KEYS", "*"), ("GET", "patient:" + way)]
        conns = [connect() for _ in commands]
        if control:
            split()
            sleep(2)
        for conn, command in zip(conns, commands):
            conn.send(command)
        split()
        for conn, command in zip(conns, commands):
            try:
                if any(word in str(answer := conn.reply()) for word in ("patient:", "private")):
                    leaks[f"{command[0]} after {way}"] = answer[1]
            except OSError:
                pass
        serving(c, "admin", "a-long-password")
        must(admin("DEL", "patient:" + way), 1)

    def start_behind_a_slow_link():
        split([a, b], [c])  # for the moment that it takes to send a command
        c.start()
        listening(c)

    must(admin("ACL", "SETUSER", "display", "on", ">a-long-password", "~*", "+@read"))
    c.stop()
    narrow("display", "restart")
    start_behind_a_slow_link()
    ask("restart", lambda: login(c, "display", "a-long-password"))

    narrow("default", "empty-disk")
    c.stop()
    c.wipe()
    start_behind_a_slow_link()
    ask("empty-disk", lambda: Conn(c.resp))
    return bool(leaks), f"expected a user with ~beds:* to be shown no other key; it was shown {leaks}"


if __name__ == "__main__":
    judge(main)
