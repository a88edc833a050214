#!/usr/bin/env python3
"""A site whose only link is too thin for the island's feed must still have its own few writes saved.

Usage: FILE ATOLL [--control]. In the control the link is dead, and the site saves them by itself.
"""

import os
import threading

from lib.record import CONTROL, Mesh, now, radio, run, site, sleep


def test() -> tuple[bool, str]:
    with Mesh([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab")]) as mesh:
        done = threading.Event()

        def load() -> None:
            """About 2 Mbit/s, to keys that do not repeat."""
            client = mesh.client("a-2")
            while not done.wait(0.04):
                client("SET", os.urandom(8).hex(), os.urandom(6000).hex())

        loader = threading.Thread(target=load)
        loader.start()
        try:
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
        finally:
            done.set()
            loader.join()
        return longest > 5, f"the site went {longest:.1f} s with no saved write"


run(test)
