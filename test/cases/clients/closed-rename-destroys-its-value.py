#!/usr/bin/env python3
"""RENAME and transactions are atomic (A61), and an unanswered write takes effect once or never (A4), so no saved value is lost (B5).

Trigger: plain use. An app saves `report` and `stock`, and gets OK. A second later a pooled connection that had rested sends RENAME draft report,
and another a transfer (MULTI, DECRBY stock, INCRBY truck, EXEC). Both close before the reply. The saved draft is then in neither key and in
no history, and the transfer has credited the truck without debiting the stock.
Cause: as in closed-write-goes-before-earlier-writes.py: gone.go counts rivals from the connection's last reply, and beneathRivals drops
the ops that those "hide".
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes in the same way, but sends a PING just before its write)
"""

from lib.case import SetupError, run, sleep
from lib.up import Mesh, site


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[site("a", 64, 32, 16)])) as m:
        app, pool = m.conn("a-1"), [m.conn("a-1"), m.conn("a-1")]
        saved = [pool[0]("SET", "draft", "today"), pool[1]("SET", "truck", 0)]
        sleep(0.1)
        if saved + [app("SET", "report", "yesterday"), app("SET", "stock", 100)] != ["OK"] * 4:
            raise SetupError("a first write was refused")
        sleep(1)
        writes = [("RENAME", "draft", "report")], [("MULTI",), ("DECRBY", "stock", 5), ("INCRBY", "truck", 5), ("EXEC",)]
        for pooled, commands in zip(pool, writes):
            if control:
                pooled("PING")
            pooled.send(*commands)
            pooled.close()
        sleep(1)
        draft, report, stock, truck = app("MGET", "draft", "report", "stock", "truck")
        history = app("ATOLL.CONFLICTS", "draft") + app("ATOLL.CONFLICTS", "report")
        return "today" not in (draft, report) or int(stock) + int(truck) != 100, f"{draft=}, {report=}, {history=}; {stock=}, {truck=}"


run(main)
