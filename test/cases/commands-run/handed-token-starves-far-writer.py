#!/usr/bin/env python3
"""With no fault, an app that once took another's token must still be able to write a key that the other writes.

An app at hq sets a key 50 times a second. At the start it hands its token to an app at a site 100 ms away, which takes it
once, so as to read what the first has written. The far app then tries for 10 s to set the same key, on one connection.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the far app takes no token)
"""

import threading
import time
from collections import Counter

from lib.case import run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="100ms", mbit=100)],
    )
    with Mesh(binary, plan) as m:
        near, far, stop = m.conn("hq-0"), m.conn("far-0"), threading.Event()
        near("SET", "team:7", "start")
        token = near("ATOLL.SESSION")
        if not control:
            far("ATOLL.SESSION", token)

        def keep_writing() -> None:
            while not stop.wait(0.02):
                near("SET", "team:7", "near")

        writer = threading.Thread(target=keep_writing)
        writer.start()
        time.sleep(1)
        answers: Counter[str] = Counter()
        saved_at, longest, end = time.monotonic(), 0.0, time.monotonic() + 10
        while time.monotonic() < end:
            answer = far("SET", "team:7", "far")
            answers[answer] += 1
            longest = max(longest, time.monotonic() - saved_at)
            if answer == "OK":
                saved_at = time.monotonic()
        stop.set()
        writer.join()
        return answers["OK"] < answers.total() / 2, f"the far app saved nothing for {longest:.1f} s: {dict(answers)}"


run(main)
