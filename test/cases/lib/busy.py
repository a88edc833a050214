"""A steady load of writes, for a link that is too thin for them."""

import os
import threading
from contextlib import suppress

from lib.resp import Conn

UNANSWERED = 10


def keep_busy(app: Conn, stop: threading.Event, size: int = 3000) -> None:
    """About 28 kB a second, which is too little to be slowed. It writes ahead of its replies, which may wait for that link."""
    sent = 0
    with suppress(OSError):
        while not stop.wait(0.105):
            app.send(("SET", "bulk:" + os.urandom(4).hex(), os.urandom(size)))
            if (sent := sent + 1) > UNANSWERED:
                app.reply()
