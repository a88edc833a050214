#!/usr/bin/env python3
"""A keeper must answer ATOLL.PEEK from its copy (A25).

Trigger: its link is too thin for the feed, so it serves through the other site, and the value takes over 2.5 s to cross.
Cause: Front.peek asked only the other node.
Usage: FILE ATOLL [--control]. In the control the link stays wide.
"""

import os

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.thin import wide_feed
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8), site("c", 4)], [radio("ab"), radio("ac")]) as mesh:
        plan = os.urandom(30_000).hex()
        mesh.client("a-1").insist("SET", "plan", plan)
        with wide_feed(mesh, "a-2"):
            sleep(2)
            if not CONTROL:
                mesh.fault("link", name="ab", mbit=0.1)
            sleep(8)
            reply = mesh.client("b-0")("ATOLL.PEEK", "plan")
        return isinstance(reply, Refusal) or reply[1] != plan, f"PEEK gave {str(reply)[:60]}"


conclude(test)
