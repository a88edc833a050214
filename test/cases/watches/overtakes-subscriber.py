#!/usr/bin/env python3
"""A subscriber gets an event for each write, or `stale`, also when a live write reaches its key before a merge does.

The far side of a split deletes a key. Just after the heal it sets the key again, while the delete is still on its way.
Usage: FILE ATOLL [--control]. The control sets the key after the merge.
"""

import time
from contextlib import suppress

from lib.case import CONTROL, conclude
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab", mbit=4)]) as mesh:
        far = mesh.client("b-0")
        far.insist("SET", "ward", "open")
        time.sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        mesh.bulk("b-0", 2048)
        far.insist("DEL", "ward")
        subscriber = mesh.client("a-0")
        subscriber("SUBSCRIBE", "__keyspace@0__:ward")
        mesh.fault("heal")
        mesh.agree()
        if CONTROL:
            time.sleep(12)
        mesh.client("b-0").insist("SET", "ward", "open again")
        subscriber.sock.settimeout(15)
        events = []
        with suppress(TimeoutError):
            while True:
                events.append(subscriber.reply()[2])
        value = mesh.client("a-0").insist("GET", "ward")
        return not {"del", "stale"} & set(events), f"the key was deleted and then set to {value!r}, and its subscriber got {events}"


conclude(test)
