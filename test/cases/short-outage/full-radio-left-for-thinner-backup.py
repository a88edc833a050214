#!/usr/bin/env python3
"""Past a link's capacity the island saves what it carries and refuses the rest, also if there is a thinner backup.

a-0 and b-0 have a sound radio (5 Mbit/s) and a backup tunnel (0.3 Mbit/s). Apps at b offer 10 Mbit/s for 50 s. There is no fault.
Usage: FILE ATOLL [--control]. In the control there is no backup.
"""

import base64
import os
import threading
from collections import Counter

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site

APPS = 200


def test() -> tuple[bool, str]:
    ends = ["a-0", "b-0"]
    links = [radio("ab-radio", mbit=5, ends=ends), radio("ab-tunnel", rtt=100, mbit=0.3, ends=ends)]
    with Sites([site("a", 64, 32, 16), site("b", 9, 8)], links[:1] if CONTROL else links) as mesh:
        sleep(3)
        end, replies = now() + 50, []

        def load() -> None:
            client, due = mesh.client("b-1"), now()
            while now() < end:
                due = max(due + APPS * 0.0024, now() - 0.2)
                sleep(max(0, due - now()))
                replies.append(client("SET", os.urandom(8).hex(), base64.b64encode(os.urandom(3000)).decode()).split()[0])

        loaders = [threading.Thread(target=load) for _ in range(APPS)]
        for loader in loaders:
            loader.start()
        client, saved, longest = mesh.client("b-0"), now(), 0.0
        while now() < end:
            reply = client("SET", "beds", str(now()))
            longest = max(longest, now() - saved)
            if reply == "OK":
                saved = now()
            sleep(0.1)
        for loader in loaders:
            loader.join()
        counts = Counter(replies)
        return longest > 5 or counts["UNCERTAIN"] > 50, f"b-0 went {longest:.1f} s with no saved write; the apps got {dict(counts)}"


conclude(test)
