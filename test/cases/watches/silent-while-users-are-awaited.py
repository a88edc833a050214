#!/usr/bin/env python3
"""While a node waits for news of users, its watches and subscribers get nothing, and are not told that they are behind.

Promise: A84 and A86 (docs/watching.md: a watch "ends with STALE if its node ... falls 2 s behind"), and B11.
Trigger: 100 other users get new passwords in a split, which heals over 64 kbit/s. The watcher's own user has not changed.
  A GET there is refused, but the watch shows an old value as live. In the control only one user changes.
Cause: conn.stream (internal/api/server/watch.go) holds every update while the user is in doubt, with no limit. Even the hub's
  own Stale waits behind that test.
Usage: python3 FILE ATOLL_BINARY [--control]
"""

import threading
from contextlib import suppress
from typing import Any

from lib.case import eventually, now, run, sleep
from lib.resp import Refusal
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 32, 16), site("b", 12, 8, 4, 4, 4)], [radio("ab", rtt=40)]) as mesh:
        admin, due = mesh.at("a-0"), []  # when the whole island saved a write, or the node refused a read
        heard: dict[tuple[str, str], list[tuple[float, Any]]] = {("ATOLL.WATCH", "beds"): [], ("SUBSCRIBE", "__keyspace@0__:beds"): []}

        def listen(command: tuple[str, str]) -> None:
            conn = mesh.conn("b-1", 90)
            conn.send(("AUTH", "u0", "old0"), command)
            with suppress(OSError):
                while reply := conn.reply():
                    heard[command].append((now(), reply))

        def read() -> None:
            with suppress(OSError):
                while True:
                    if isinstance(reader("GET", "beds"), Refusal):
                        due.append(now())
                    sleep(0.25)

        def silence(news: list[tuple[float, Any]], since: float) -> float:
            """For how long a listener that had not been warned heard nothing."""
            warnings = [text for at, reply in news if at <= since and ("stale" in (text := str(reply).lower()) or "fresh" in text)]
            return 0 if warnings and "stale" in warnings[-1] else next((at for at, _ in news if at > since), now()) - since

        for i in range(101):
            eventually("a user", lambda: admin("ACL", "SETUSER", f"u{i}", "on", f">old{i}", "~*", "&*", "+@all") == "OK")
        reader = mesh.at("b-1")
        eventually("a login", lambda: reader("AUTH", "u0", "old0") == "OK")
        mesh.fault("link", name="ab", mbit=0.064)
        sleep(8)
        mesh.split("b")
        sleep(8)
        for command in heard:
            threading.Thread(target=listen, args=(command,), daemon=True).start()
        for i in range(1, 2 if control else 101):
            eventually("a password", lambda: admin("ACL", "SETUSER", f"u{i}", "resetpass", f">new{i}") == "OK")
        mesh.fault("heal")
        threading.Thread(target=read, daemon=True).start()
        end = now() + 20
        while now() < end:
            if int(mesh.status("a-0")["members"]) == len(mesh.nodes) and admin("SET", "beds", len(due)) == "OK":
                due.append(now())
            sleep(0.25)
        longest = {command[0]: round(max(silence(news, at) for at in due), 1) for command, news in heard.items()}
        return max(longest.values()) > 4, f"expected news or a warning within about 2 s of each saved write or refused read; the longest silences were {longest}"


run(test)
