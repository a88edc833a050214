#!/usr/bin/env python3
"""The later SET wins a merge (A37), and tokens "grant no access" (docs/clients.md).

Trigger: bad input. A token has only a CRC, so whoever holds one (a browser, say) can move its floor a year ahead. One SET under it stamps its key a
year ahead, and so are all of the key's later writes, by any user, across restarts. Time then no longer decides its merges.
The loser stays in the history. Other keys and the mesh clock are not affected.
Cause: internal/data/session/turn.go, Turn.Raise takes any floor below 2^48, since it could come from another island's clock.
Fix: sign tokens with a key from the mesh's secret, or refuse a floor that no known clock explains.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control leaves the token as it is). It needs nft.
"""

import base64
import struct
import time
import zlib

from lib.byhand import World, judge, settle, split
from lib.case import sleep
from lib.resp import Conn


def with_floor(token: str, millis: int) -> str:
    """An IFLOST token ends with its floor, a varint of six bytes, and its CRC."""
    body = base64.urlsafe_b64decode(token[3:] + "===")[:-10] + bytes(millis >> 7 * i & 127 | 128 * (i < 5) for i in range(6))
    return "a1." + base64.urlsafe_b64encode(body + struct.pack("<I", zlib.crc32(body))).decode().rstrip("=")


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = world.mesh("abcd", "--beacons=false")
    token, app = a.ask("ATOLL.SESSION", "IFLOST"), Conn(a.resp)
    app("ATOLL.SESSION", token if control else with_floor(token, int(time.time() + 365 * 86400) * 1000))
    app("SET", "beds", "first")
    a.ask("SET", "beds", "honest")
    sleep(3)
    split([a, b], [c, d])
    sleep(6)
    for _ in range(3):
        c.ask("SET", "beds", "earlier")
    sleep(4)
    a.ask("SET", "beds", "later")
    split()
    settle(nodes)
    sleep(2)
    value = a.ask("GET", "beds")
    return value != "later", f"of two honest writes 4 s apart, the merge chose the {value}"


judge(main)
