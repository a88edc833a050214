"""What a script has shown in a merge still goes back: a stream's length at once, and a field if a split follows (B10, A15).

Trigger: the host's side changes a field and adds an entry in a split. In the merge, an app of the other side reads both in
scripts. Its next XLEN is lower. A second split then cuts the merge, and the same script gives the old field.
Cause: the note of shown rows (internal/role/member/shown_rows.go) left streams out, and barred only plain reads on the keeper
that made it. A command that runs at the next host was not held to it, nor was a cache that changed keepers.
The control has a link of 40 Mbit/s.
"""

import os

from lib.case import run, sleep, until
from lib.up import SteadySites, radio, site

READ = "EVAL", "return redis.call('HGET', KEYS[1], 'beds')", 1, "ward"


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        there, app = mesh.at("a-1"), mesh.at("b-1")
        there.pipeline([("HSET", "ward", "beds", "old"), ("XADD", "log", "*", "n", 1)])
        sleep(1)
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        mesh.settle(["a-0", "a-1"])
        for _ in range(60):
            there("SET", os.urandom(8), os.urandom(30000))
        there.pipeline([("HSET", "ward", "beds", "new"), ("XADD", "log", "*", "n", 2)])
        mesh.fault("link", name="ab", mbit=40 if control else 1)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1").get("host") == "a-0")
        sleep(4 if control else 2)
        first, lengths = app(*READ), (app("EVAL", "return redis.call('XLEN', KEYS[1])", 1, "log"), app("XLEN", "log"))
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        fields = first, app(*READ)
        return lengths == (2, 1) or fields == ("new", "old"), f"the stream's lengths were {lengths}; before and after the split, the script gave {fields}"


run(test)
