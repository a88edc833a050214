#!/usr/bin/env python3
"""A keeper must answer ATOLL.PEEK from its copy, even as it is cut off (A25).

Trigger: its link is too thin for the feed, so it serves through the other site, and that link then fails.
Cause: Front.peek asked only the other node.
Usage: FILE ATOLL [--control]. In the control the link is wide until it fails.
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.thin import wide_feed
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8), site("c", 4)], [radio("ab"), radio("ac")]) as mesh:
        mesh.client("a-1").insist("SET", "beds", 12)
        with wide_feed(mesh, "a-2"):
            sleep(2)
            if not CONTROL:
                mesh.fault("link", name="ab", mbit=0.5)
            sleep(8)
            far = mesh.client("b-0")
            mesh.fault("link", name="ab", up=False)
            replies = [far("ATOLL.PEEK", "beds") for _ in range(5)]
        return any(isinstance(reply, Refusal) or reply[1] != "12" for reply in replies), f"PEEK gave {replies}"


conclude(test)
