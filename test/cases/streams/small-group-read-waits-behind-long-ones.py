#!/usr/bin/env python3
"""A read of 50 entries of a quiet stream now waits a second or gets TRYAGAIN, while another app runs long commands. Not so in 0.4.0.

Usage: FILE ATOLL_BINARY [--control]

Promise: A12 (the heaviest writers are refused first, and light ones are not starved).
Trigger: plain use. Three consumers of one app ask for their own pending entries twice a second, with 60,000 pending. Another app
  sends XREADGROUP COUNT 50 NOACK on another stream. The control sends COUNT 10.
Cause: a row now costs streamSteps (112) and shortSteps is still 5,000 (internal/island/order/work.go). So a request is "long"
  from 45 rows on, where it was from 417, and it joins the first-come queue behind requests a thousand times its size.
"""

import threading

from lib.three import save, three
from lib.byhand import World, judge
from lib.case import now, sleep
from lib.resp import Conn, Refusal


def test(world: World, control: bool) -> tuple[bool, str]:
    nodes = three(world)
    app = Conn(nodes[1].resp, 30)
    for key, entries in ("big", 60000), ("quiet", 25000):
        save(app, [["XADD", key, "*", "a", 1]] * entries + [["XGROUP", "CREATE", key, "g", 0]], 1000)
    save(app, [["XREADGROUP", "GROUP", "g", f"c{i}", "COUNT", 300, "STREAMS", "big", ">"] for i in range(200)], 5)
    sleep(2)
    end = now() + 10

    def heavy() -> None:
        conn = Conn(nodes[2].resp, 30)
        while now() < end:
            conn("XREADGROUP", "GROUP", "g", "idle", "STREAMS", "big", 0)
            sleep(0.5)

    threads, replies = [threading.Thread(target=heavy) for _ in range(3)], []
    for thread in threads:
        thread.start()
    while now() < end:
        replies.append(app("XREADGROUP", "GROUP", "g", "c", "COUNT", 10 if control else 50, "NOACK", "STREAMS", "quiet", ">"))
        sleep(0.02)
    for thread in threads:
        thread.join()
    refused = sum(isinstance(r, Refusal) and "too many long" in r for r in replies)
    return refused > 0, f"expected the light app to be served; in 10 s it made {len(replies)} reads, and {refused} were refused as long"


judge(test)
