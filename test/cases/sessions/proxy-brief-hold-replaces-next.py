#!/usr/bin/env python3
"""A write that a proxy holds for 50 ms, with its app's close, must not replace the app's next.

The proxy passes the close on as a half-close, and acks what the node sends.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes both sides)

With --twin the other write comes first, and then a script sends the same bytes, half-closes and waits. Its write must be the last.
Both print what the node's peer sent and got, which is the same.
"""

import socket
import sys
import time

from lib.abandoned import NODE, PLAN, hold_in_proxy, pass_on, save_next, verdict
from lib.case import run
from lib.resp import encode
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    twin, keys = "--twin" in sys.argv, [f"k{i}" for i in range(10)]
    with Mesh(binary, PLAN, "--direct") as m:
        app = m.conn(NODE)
        for key in keys:
            onward = m.conn(NODE)
            held = None if twin else hold_in_proxy(key)
            time.sleep(0.025)
            save_next(app, key)
            time.sleep(0.025)
            sent = held or encode("SET", key, "old")
            if control:
                onward.sock.send(sent, socket.MSG_MORE)
                onward.close()
            else:
                got = pass_on(onward, sent)
        if not control:
            print(f"sent {sent!r} and a FIN, got {got!r}")
        if twin:
            refused = m.ask(NODE, "MGET", *keys).count("new")
            return refused > 0, f"{refused} of {len(keys)} scripts' writes did not run"
        return verdict(m, keys)


run(main)
