#!/usr/bin/env python3
"""A91: a failed write of the Go client never takes effect, unless its error is ErrUncertain.

Trigger: a write is saved, its answer is lost with the connection, and the user's rights are narrowed before the client's next attempt.
The client learns from ATOLL.OUTCOME that the write is SAVED, sends it again to get the answer, gets NOPERM, and returns that as ErrForbidden.
The case uses the client through `atoll del`, which says that it has no permission for a key that it has deleted.
Cause: client/call.go, answered takes any lasting error as the call's result while resending or replaying, though such a refusal says
nothing of the earlier attempt. It spares only StoreFull and LostToken.
Fix: in those stages, keep the UncertainError when the node refuses the attempt itself (NOPERM, NOAUTH, NOSCRIPT).
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control loses the answer too, and keeps the rights.
"""

import select
import socket
import threading
from pathlib import Path

from lib.users import must
from lib.byhand import World, judge
from lib.case import SetupError, free_port, within


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b = world.mesh("ab")
    must(a.ask("SET", "beds:north", "12"))
    must(a.ask("ACL", "SETUSER", "app", "on", ">a-long-password", "~beds:*", "+@all"))
    Path(world.dir, "password").touch(0o600)
    Path(world.dir, "password").write_text("a-long-password\n")
    door, lost = socket.create_server(("127.0.0.1", port := free_port())), threading.Event()

    def relay(app):
        with app, socket.create_connection(("127.0.0.1", b.resp)) as node:
            while data := (source := select.select([app, node], [], [])[0][0]).recv(65536):
                (node if source is app else app).sendall(data)
                if b"beds:north" in data and not lost.is_set() and within(3, lambda: a.once("GET", "beds:north") is None):
                    if control or a.once("ACL", "SETUSER", "app", "resetkeys", "%R~beds:*") == "OK":
                        lost.set()
                    return

    def accept():
        while True:
            threading.Thread(target=relay, args=[door.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    done = world.run("del", "beds:north", "--resp", f"127.0.0.1:{port}", "--user", "app", "--password-file", "password")
    if not lost.is_set():
        raise SetupError("no answer was lost")
    said, value = (done.stdout + done.stderr).strip(), a.ask("GET", "beds:north")
    refused = done.returncode != 0 and not any(word in said.lower() for word in ("uncertain", " may "))
    return refused and value is None, f"expected success or an uncertain result for a saved delete; atoll del said {said!r}, and the key is {value!r}"


if __name__ == "__main__":
    judge(main)
