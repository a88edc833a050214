"""After a merge, keepers of one island disagree for good about a collection. A confirmed member is in no history.

Promise: within 30 s every node reads identical values, and a loser is in the history (brief); B13, B15, A34, A69. W5 admits only
that a wrong clock may pick the wrong winner, and says that "the loser is always in the history, and all nodes agree".

Steps, on three sites of two keepers, all apart:
1. Site b reboots with its wall clocks a day ahead. It makes a list, a stream, a set and a sorted set, with one member each.
2. Its clocks are put right, and it meets c. It adds a second member to each.
3. Site a, which has seen none of this, sends SET for the four keys. Heal, so that c-0 is host. Wait 30 s, and read every node.

Seen, also on 0.6.0: a-0 shows one member and b-0 two, and a-0 does not list the second as a conflict. Random runs met it three times.
There LRANGE also gave empty strings, XRANGE gave entries with no fields, and a restart of all nodes changed a value. If the host is
of site a, its tidier archives the member and all agree. In a fourth run, probably of this cause, the host showed two members and
another site's keepers none. Those refused the key as "past its deadline" for 7 minutes, though it had none.
With --control site b reboots with right clocks.

Cause, from the code: the second member is stamped by the right clock, and so ranks below its own life's birth. The SET ranks
between them and beats only that member. But Head.terms and mayHaveLost (record/) go by the births, as if no cell could rank lower.
So followHead (store/collections.go) judges no row again: a keeper that had the row keeps it in its index, and none lists it.
"""

import os
import subprocess
import sys
import uuid

from lib.case import SetupError, run, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

APART = "--apart"
KEYS = dict(
    jobs=(("RPUSH",), ("LRANGE", 0, -1)),
    log=(("XADD", "*", "v"), ("XRANGE", "-", "+")),
    crew=(("SADD",), ("SMEMBERS",)),
    ranks=(("ZADD", 1), ("ZRANGE", 0, -1)),
)


def test(binary, control):
    if APART not in sys.argv:  # A node tells a reboot by the kernel's boot ID, so the case has a mount namespace of its own.
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv, APART])
    with Sites([site("a", 48, 24), site("b", 8, 8), site("c", 64, 32)], [radio(pair) for pair in ("ab", "ac", "bc")]) as mesh:

        def islands(*sides):
            mesh.fault("split", sides=[list(side) for side in sides]) if len(sides) > 1 else mesh.fault("heal")
            for side in sides:
                mesh.agree(*[node for node in mesh.nodes if node[0] in side])
            sleep(3)

        def add(member):
            for key, ((name, *words), _) in KEYS.items():
                mesh.client("b-0").insist(name, key, *words, member)

        mesh.client("a-0").insist("SET", "founded", 1)
        sleep(2)
        islands("a", "b", "c")
        mesh.fault("kill", node="b")
        (mesh.dir / "boot").write_text(f"{uuid.uuid4()}\n")
        if subprocess.run(["mount", "--bind", mesh.dir / "boot", "/proc/sys/kernel/random/boot_id"], check=False).returncode:
            raise SetupError("the boot ID cannot be changed")
        mesh.fault("clock", node="b", offset="0s" if control else "24h")
        mesh.fault("start", node="b")
        sleep(4)
        add("first")
        mesh.fault("clock", node="b", offset="0s")
        islands("a", "bc")
        add("second")
        sleep(1)
        for key in KEYS:
            mesh.client("a-0").insist("SET", key, "text")
        islands("abc")
        sleep(30)
        differ, nowhere = {}, []
        for key, (_, (name, *words)) in KEYS.items():
            answers = {node: mesh.ask(node, name, key, *words) for node in mesh.nodes}
            if any(isinstance(answer, Refusal) and not answer.startswith("WRONGTYPE") for answer in answers.values()):
                raise SetupError(f"refused: {answers}")
            if len({repr(answer) for answer in answers.values()}) > 1:
                differ[key] = answers["a-0"], answers["b-0"]
            if "second" not in repr([answers["a-0"], mesh.ask("a-0", "ATOLL.CONFLICTS", key)]):
                nowhere.append(key)
        return bool(differ or nowhere), f"nodes differ on {len(differ)} of 4 keys, and {len(nowhere)} confirmed members are nowhere on a-0: {differ}"


run(test)
