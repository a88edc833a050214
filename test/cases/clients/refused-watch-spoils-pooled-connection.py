#!/usr/bin/env python3
"""redis-py, go-redis and Django's cache work at their defaults, and a pool to one node is safe (A93).

Trigger: an ordinary fault. A node is cut off for a few seconds, and an app's WATCH gets STALE. The library puts the connection back
with no UNWATCH, since nothing was watched. At any later time, in a healthy mesh, the next transaction on that connection is not
run, though it watches nothing and has other keys: redis-py's plain pipeline(), which Django's set_many uses, raises WatchError.
By its code, go-redis 9.22 skips the UNWATCH too (watchArmed).
Cause: internal/api/server/multi.go. transaction.watch leaves the key at neverRead when the WATCH is refused. The manual says so ("the next
EXEC gives nil"), but that is needed only for a client that has not read the refusal, or goes on in spite of it.
Fix: close the connection after such a refusal if nothing was pipelined behind it, or spoil only what was.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control's refused command is a GET). It needs nft, and test/compat/install for redis-py.
"""

import sys
from pathlib import Path

import lib.case
from lib.byhand import World, judge, settle, split
from lib.case import SetupError, sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    sys.path += map(str, (Path(lib.case.__file__).parents[2] / "compat/.tools/lib").glob("python3*/site-packages"))
    import redis

    nodes = world.mesh("abc", "--beacons=false")
    r = redis.Redis("127.0.0.1", nodes[2].resp)
    r.set("beds", 12)
    split(nodes[:2], nodes[2:])
    sleep(3)
    try:
        r.get("beds") if control else r.transaction(lambda pipe: pipe.multi(), "beds")
        raise SetupError("the read was served")
    except redis.ResponseError:
        split()
    settle(nodes)
    sleep(6)
    r.set("beds", 11)
    try:
        result = r.pipeline().set("water", 40).set("fuel", 90).execute()
    except redis.WatchError as error:
        result = error
    return result != [True, True], f"6 s after the mesh had settled, a plain pipeline of two SETs gave {result!r}"


judge(main)
