#!/usr/bin/env python3
"""An INCR that is resent to the same node after a wait of over 0.6 s counts once, whatever the node's --timeout.

Usage: FILE ATOLL [--control]. The nodes run with --timeout 10s. Eight callers wait 1 s for each INCR, and then close, connect again
and resend, as stock clients do. Their node is paused for 1.5 s, three times. The control leaves --timeout at its default.
"""

import signal
import threading
import time

from lib.byhand import World, judge
from lib.case import SetupError
from lib.resp import Conn, Refusal

CALLERS = 8


def main(world: World, control: bool) -> tuple[bool, str]:
    host, _, node = world.mesh("abc", *([] if control else ["--timeout", "10s"]))
    calls, resends, done = [0] * CALLERS, [0] * CALLERS, threading.Event()

    def caller(i: int) -> None:
        conn = Conn(node.resp, 15)
        while not done.is_set():
            calls[i] += 1
            while True:
                try:
                    conn.sock.settimeout(1)
                    if not (isinstance(reply := conn("INCR", f"n:{i}"), Refusal) and reply.startswith("TRYAGAIN")):
                        break
                except TimeoutError:
                    conn.close()
                    conn, resends[i] = Conn(node.resp, 15), resends[i] + 1

    threads = [threading.Thread(target=caller, args=(i,), daemon=True) for i in range(CALLERS)]
    for thread in threads:
        thread.start()
    for _ in range(3):
        time.sleep(4)
        assert node.process
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        node.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    done.set()
    for thread in threads:
        thread.join(20)
    if not any(resends):
        raise SetupError("nobody resent")
    time.sleep(2)
    totals = host.ask("MGET", *[f"n:{i}" for i in range(CALLERS)])
    extra = sum(max(0, int(total) - count) for total, count in zip(totals, calls))
    return extra > 0, f"{sum(resends)} resends, and {extra} more increments than calls"


judge(main)
