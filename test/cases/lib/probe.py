"""A small writer that shows how long writes stop."""

import threading
import time

from lib.resp import Refusal


class Probe(threading.Thread):
    """Writes one small key without pause, and notes the longest time with no saved write."""

    def __init__(self, node):
        super().__init__(daemon=True)
        self.client, self.stopping, self.gap, self.errors, self.epochs, self.slowest = node.client(), False, 0, [], set(), 0
        self.last = time.monotonic()
        self.start()

    def run(self):
        try:
            while not self.stopping:
                sent = time.monotonic()
                reply = self.client("SET", "probe", "x")
                now = time.monotonic()
                self.slowest = max(self.slowest, now - sent)
                if isinstance(reply, Refusal):
                    self.errors.append(reply)
                else:
                    self.gap, self.last = max(self.gap, now - self.last), now
                    self.epochs.add(self.client.map("ATOLL.RECEIPT")["epoch"])
                time.sleep(0.02)
        except OSError as error:
            self.errors.append(str(error))

    def stop(self):
        self.stopping = True
        self.join(5)
        self.gap = max(self.gap, time.monotonic() - self.last)
        return f"longest gap {self.gap:.1f} s, {len(self.errors)} failed writes, {len(self.epochs)} epochs"
