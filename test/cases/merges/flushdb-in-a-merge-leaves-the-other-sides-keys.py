"""FLUSHDB gives OK in a merge, and most keys that the host had saved before it stay.

Promise (docs/commands.md; A54): "FLUSHDB and FLUSHALL empty every site". docs/guarantees.md (A11): once islands share a
host, deletes act on what both saved, even in the middle of a merge.

Steps: in a split the north, which has the host, saves 126 keys (2 MB). After the heal, when all nodes follow that host, an
operator at the south sends FLUSHDB. Nothing else is written.

Expected: an empty store, or TRYAGAIN or UNCERTAIN. Seen: OK. Then over 100 keys are there on every node:
all that the merge had yet to bring. A DEL of such a key at the same moment gives 1, and lasts.

Cause (read): `flushKeys` (internal/api/server/flush.go) lists its own node's copy, and takes the end of that list for the
end of the keys. `CatchUp` waits for the feed, and nothing asks whether a merge is still bringing records.

In the control the operator waits for the merge to end.
"""

import os

from lib.case import SetupError, run, sleep, until
from lib.up import Client, SteadySites, radio, site

KEYS = 126


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32, 16), site("b", 48, 24)], [radio("ab", 20, 4)]) as mesh:
        north, south = Client(mesh.nodes["a-0"]["resp"]), Client(mesh.nodes["b-1"]["resp"])
        north.insist("ACL", "SETUSER", "default", "+flushdb")
        south.insist("SET", "early", 1)
        mesh.split("b")
        mesh.settle(["a-0", "a-1", "a-2"])
        for i in range(KEYS):
            north.insist("SET", f"cached:{i}", os.urandom(16384))
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1")["epoch"] == mesh.status("a-0")["epoch"] != "")
        if control:
            until("end of the merge", lambda: south("DBSIZE") == KEYS + 1, 60)
        sleep(0.5)
        until("OK to FLUSHDB", lambda: south("FLUSHDB") == "OK", 60)
        sleep(10)
        if north.insist("EXISTS", "early"):
            raise SetupError("the flush deleted nothing")
        left = [node.insist("DBSIZE") for node in (north, south)]
        return any(left), f"10 s after FLUSHDB gave OK, the north has {left[0]} keys and the south {left[1]}"


run(test)
