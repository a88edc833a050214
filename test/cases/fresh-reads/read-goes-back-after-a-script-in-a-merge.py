"""In a merge, a script or a transaction shows the other side's members, and the connection's next read goes back (B10, A15).

Trigger: one side sets a field in a split, and the merge takes some seconds. An app of the other side reads the field in a
script, or in a transaction that writes another key, and gets the new value. Its next HGET gives the old one.
Cause: the host runs the command on the rows of both sides, but logs nothing for a collection that it has only read. So
the app's node cannot know that it has shown them. A string that is read in that way, or a field that HSETNX names, is logged.
The control has a link of 40 Mbit/s.
"""

import os

from lib.case import run, sleep, until
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")]) as mesh:
        there, app = mesh.at("a-1"), mesh.at("b-1")
        for key in "ward", "camp":
            there("HSET", key, "beds", "old")
        sleep(1)
        mesh.split("b")
        mesh.settle(["b-0", "b-1"])
        mesh.settle(["a-0", "a-1"])
        for _ in range(60):
            there("SET", os.urandom(8), os.urandom(30000))
        for key in "ward", "camp":
            there("HSET", key, "beds", "new")
        mesh.fault("link", name="ab", mbit=40 if control else 1)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1").get("host") == "a-0")
        sleep(2)
        script = app("EVAL", "return redis.call('HGET', KEYS[1], 'beds')", 1, "ward"), app("HGET", "ward", "beds")
        transaction = app.pipeline([("MULTI",), ("SET", "x", 1), ("HGET", "camp", "beds"), ("EXEC",)])[-1][-1], app("HGET", "camp", "beds")
        return ("new", "old") in (script, transaction), f"a script and the next HGET gave {script}; a transaction and the next HGET gave {transaction}"


run(test)
