#!/usr/bin/env python3
"""Nodes list different histories over 30 s after a merge has gone quiet, and a backup leaves losers out in silence.

Sites a and b list 1,500 losers of 4 KB. Site c, which had those as its values, overwrites them and returns.
In the control c writes nothing.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import subprocess

from lib.case import CONTROL, conclude, sleep, until
from lib.resp import Refusal
from lib.up import Sites, radio, site

KEYS = [f"report:{i}" for i in range(1500)]


def put(client, value):
    for i in range(0, len(KEYS), 20):
        client.insist("MSET", *[word for key in KEYS[i : i + 20] for word in (key, value)])


def listed(client):
    """How many keys list b's value."""
    for key in KEYS:
        client.send(["ATOLL.CONFLICTS", key])
    replies = [client.reply() for _ in KEYS]
    return sum(any(entry[1].startswith("b") for entry in reply) for reply in replies if not isinstance(reply, Refusal))


def test():
    sites = [site("a", 64, 32), site("b", 16, 16), site("c", 8, 8)]
    with Sites(sites, [radio(name, mbit=200) for name in ("ab", "bc", "ac")]) as mesh:
        a, b, c = (mesh.client(name + "-1") for name in "abc")
        mesh.split("a")
        sleep(4)
        put(b, "b" * 4000)
        sleep(1.5)
        put(a, "a")
        mesh.split("c")
        until("conflicts", lambda: listed(a) == len(KEYS))
        sleep(3)
        if not CONTROL:
            put(c, "c")
        mesh.fault("heal")
        mesh.agree()
        until("merge", lambda: a("GET", KEYS[-1]) == c("GET", KEYS[-1]) == ("a" if CONTROL else "c"))
        sleep(32)
        at_a, at_c = listed(a), listed(c)
        backup = subprocess.run(
            [mesh.binary, "backup", mesh.dir / "backup", "--resp", mesh.nodes["c-1"]["resp"]], capture_output=True, text=True, timeout=30
        )
        return at_a != at_c, f"32 s after the merge a-1 lists {at_a} of b's values and c-1 {at_c}; a backup there exits {backup.returncode}: {backup.stderr.strip()!r}"


if __name__ == "__main__":
    conclude(test)
