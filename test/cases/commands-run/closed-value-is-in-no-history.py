#!/usr/bin/env python3
"""The value of a closed client's XADD, of its command under an ID, and of its refused write is in the key or in its history.

Trigger: a rested connection writes and closes, after its machine has set or deleted the key. Or it does so while its node is paused.
A value that the client has sent again must be no conflict.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the client waits for its replies)
"""

import os
import signal
from threading import Timer
from typing import Any

from lib.case import CONTROL, conclude, sleep
from lib.resp import Conn, as_map
from lib.up import Sites, site

NODE = "a-2"


def leave(conn: Conn, *command: Any) -> None:
    conn.send(command)
    if CONTROL:
        conn.reply()
    conn.close()


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16)], []) as mesh:
        app, rested = mesh.client(NODE), [mesh.client(NODE) for _ in range(4)]
        for conn in rested:
            conn.insist("GET", "log")
        app.insist("XADD", "log", "*", "what", "first")
        sleep(0.1)
        app.insist("DEL", "log")
        app.insist("SET", "once", "new")
        sleep(0.5)
        leave(rested[0], "XADD", "log", "*", "what", "fire")
        leave(rested[1], "ATOLL.ONCE", "id", "SET", "once", "old")
        sleep(0.5)
        os.kill(pid := mesh.pids()[NODE], signal.SIGSTOP)
        Timer(0.35, os.kill, (pid, signal.SIGCONT)).start()
        sleep(0.05)
        leave(rested[2], "SET", "paused", "old")
        leave(rested[3], "SET", "resent", "old")
        mesh.client(NODE).insist("SET", "resent", "old")
        sleep(4)

        def losers(key: str) -> list[dict[str, Any]]:
            return [as_map(loser) for loser in app.insist("ATOLL.CONFLICTS", key)]

        missing = [key for key in ("once", "paused") if "old" not in [app.insist("GET", key), *(loser["value"] for loser in losers(key))]]
        for loser in losers("log"):
            app.insist("ATOLL.RESTORE", "log", loser["version"])
        app.insist("XADD", "log", "*", "what", "last")
        entries = [fields[1] for _, fields in app.insist("XREAD", "STREAMS", "log", 0)[0][1]]
        needless = len(losers("resent"))
        return bool(missing or needless) or entries != ["fire", "last"], f"lost: {missing}; restored, the stream has {entries}; {needless} needless conflicts"


conclude(test)
