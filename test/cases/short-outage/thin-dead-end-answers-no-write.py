#!/usr/bin/env python3
"""A site whose only link is too thin for the island's feed must still have its own few writes saved.

Usage: FILE ATOLL [--control]. In the control the link is dead, and the site saves them by itself.
"""

from lib.case import CONTROL, conclude, now, sleep
from lib.thin import wide_feed
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab")]) as mesh, wide_feed(mesh, "a-2"):
        sleep(2)
        mesh.fault("link", name="ab", **(dict(up=False) if CONTROL else dict(mbit=0.5)))
        client, began = mesh.client("b-0"), now()
        saved, longest = began, 0.0
        while now() < began + 20:
            reply = client("SET", "beds", str(now()))
            longest = max(longest, now() - saved)
            if reply == "OK":
                saved = now()
            sleep(0.1)
        return longest > 5, f"the site went {longest:.1f} s with no saved write"


conclude(test)
