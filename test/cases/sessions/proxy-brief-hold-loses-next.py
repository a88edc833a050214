#!/usr/bin/env python3
"""If a write that a proxy holds for 50 ms, with its app's close, replaces the app's next, that must stay in the key's history.

The proxy passes the close on as a half-close, with the write or just after it, and connects before the hold or after it.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control, scripts write one after another, and must leave no conflict)
"""

import itertools
import socket
import time

from lib.abandoned import NODE, PLAN, pass_on
from lib.case import run
from lib.resp import as_map, encode
from lib.up import Mesh

STORIES = [("SET K old", "SET K new", "GET K"), ("HSET K f old", "HSET K f new", "HGET K f"), ("DEL K", "HSET K f new", "HGET K f")]


def scripts_in_turn(m: Mesh) -> tuple[bool, str]:
    replies = {pass_on(m.conn(NODE), encode("SET", "k", str(i))) for i in range(300)}
    history = m.ask(NODE, "ATOLL.CONFLICTS", "k")
    return replies != {b"+OK\r\n"} or history != [], f"the scripts got {replies}, and left {len(history)} conflicts"


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, PLAN, "--direct") as m:
        if control:
            return scripts_in_turn(m)
        apps, lost = {node: m.conn(node) for node in (NODE, "a-1")}, []
        for i, (story, way) in enumerate(itertools.product(STORIES, ["together", "close follows", "connects late", "other node"] * 3)):
            first, second, read = (command.replace("K", f"k{i}").split() for command in story)
            app, onward = apps["a-1" if way == "other node" else NODE], m.conn(NODE)
            time.sleep(0.025)
            app(*second)
            time.sleep(0.025)
            if way == "close follows":
                onward.sock.sendall(encode(*first))
                onward.sock.shutdown(socket.SHUT_WR)
                onward.file.read()
            else:
                pass_on(m.conn(NODE) if way == "connects late" else onward, encode(*first))
            if "new" not in [apps[NODE](*read), *(as_map(c)["value"] for c in apps[NODE]("ATOLL.CONFLICTS", read[1]))]:
                lost.append((story[0], way))
        return bool(lost), f"{len(lost)} saved values are neither the key's nor in its history: {lost}"


run(main)
