#!/usr/bin/env python3
"""On SIGTERM a node hands over and exits within 5 s, and writes on other nodes do not fail.

Usage: python3 FILE ATOLL_BINARY [--control]. The control has a third keeper in place of one cache.
"""

import threading
import time

from lib.byhand import judge, settle
from lib.case import SetupError
from lib.resp import Conn, Refusal


def main(world, control):
    a, b, c, d = nodes = world.mesh("abcd", start=False)
    for node in nodes:
        node.start(*(["--role", "cache"] if node is d or node is c and not control else []))
    settle(nodes)
    time.sleep(8)
    settle(nodes)
    failures, running = [], [True]

    def write(node, i):
        conn = Conn(node.resp)
        while running[0]:
            answer = conn("INCR", "count:%s:%d" % (node.name, i))
            if isinstance(answer, Refusal):
                failures.append("%s: %s" % (node.name, answer))

    writers = [threading.Thread(target=write, args=(node, i), daemon=True) for node in (a, c, d) for i in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    if a.status()["standby"] != "b" or failures:
        raise SetupError("the standby is not b, or writes fail already: %s" % failures[:1])
    began = time.time()
    b.process.terminate()
    time.sleep(0.2)
    last = ""
    while b.process.poll() is None and time.time() - began < 20:
        last = a.ask("ATOLL.STATUS")[9] if time.time() - began < 4.5 else last
        time.sleep(0.01)
    took = time.time() - began
    time.sleep(4)
    running[0] = False
    for writer in writers:
        writer.join()
    print("the standby, just before b left:", last, "; the first failures:", failures[:2])
    return bool(failures) or took > 5, "b exited with %s after %.2f s, and %d writes on other nodes failed" % (
        b.process.returncode,
        took,
        len(failures),
    )


judge(main, http=True)
