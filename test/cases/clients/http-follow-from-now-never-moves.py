#!/usr/bin/env python3
"""An HTTP reader that starts at `$`, and always asks with the cursor that it got, never gets an entry or an error.

Promise: A79 and A94 (docs/http.md: "Follows a stream as XREAD does. The next ID is in cursor").
Trigger: plain use.
Cause: followStream (internal/api/web/streams.go) gives `$` back as the cursor, and each request takes it for a later end.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control starts at the last entry's ID)
"""

import json
from urllib.request import ProxyHandler, build_opener

from lib.byhand import World, judge


def test(world: World, control: bool) -> tuple[bool, str]:
    a, _ = world.mesh("ab", "--beacons=false")
    last = a.ask("XADD", "log", "*", "n", "old")
    cursor, got = last if control else "$", 0
    for n in range(6):
        with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{a.http}/v1/keys/log?after={cursor}", timeout=10) as answer:
            page = json.load(answer)
        cursor, got = page["cursor"], got + len(page.get("members", []))
        a.ask("XADD", "log", "*", "n", n)
    return got != 5, f"expected the 5 entries that were added between its requests, got {got} and the cursor {cursor}"


judge(test, http=True)
