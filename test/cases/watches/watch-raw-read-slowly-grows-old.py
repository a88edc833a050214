#!/usr/bin/env python3
"""Each value of a watch is a read, so it must be at most 2 s old, also if the app reads its socket slowly.

One key is set 50 times a second. An app takes 100 ms over each event of a raw ATOLL.WATCH, for 6 s. There is no fault.
Usage: FILE ATOLL [--control]. In the control it takes no time.
"""

import threading
import time

from lib.case import run
from lib.resp import Refusal
from lib.stress import Mesh


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary) as mesh:
        host, _, node = mesh.start()
        saved_at: list[float] = []  # by value
        stop = threading.Event()

        def write() -> None:
            app = host.client()
            while not stop.wait(0.02):
                app.save("SET", "pos", len(saved_at))
                saved_at.append(time.monotonic())

        writer, watcher = threading.Thread(target=write), node.client()
        writer.start()
        watcher.send(["ATOLL.WATCH", "pos"])
        end, oldest = time.monotonic() + 6, 0.0
        try:
            while time.monotonic() < end and not isinstance(event := watcher.reply(), Refusal):
                if event[0] == b"value" and int(event[2]) + 1 < len(saved_at):
                    oldest = max(oldest, time.monotonic() - saved_at[int(event[2]) + 1])
                time.sleep(0 if control else 0.1)
        finally:
            stop.set()
            writer.join()
        return oldest > 2, f"the watch gave a value that had been replaced {oldest:.1f} s before"


run(test)
