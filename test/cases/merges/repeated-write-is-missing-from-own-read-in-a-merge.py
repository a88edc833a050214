"""A repeat under an ID confirms a write to a collection, and the same connection then reads the collection without it.

Promise (brief; B9, A15): "Clients read their own writes." docs/retries.md: the command's own reply means "It has run".

Steps: an app at the south sends RPUSH, LPOP, XADD, XGROUP CREATE and a script's HINCRBY under ATOLL.ONCE, as the Go client
does, just as the link fails. The north's host saves them, and the app gets UNCERTAIN. The north writes 2 MB in the split.
After the heal the app repeats each ID on the same connection, gets the saved answer, and reads that key.

Expected: the write, or STALE. Seen, until the merge ends (4 s here): the pushed item and the added entry are missing, the
popped job is still in the list, the new group gives NOGROUP, and the field is 1 though the script has answered 6. A cache
does the same, and so do SPOP, ZPOPMIN, XTRIM and XREADGROUP. Strings and an HSET are right. If a second split cuts that
merge, it lasts (one run, not in this case): the connection pops the same job again, its HINCRBY gives 2 after 6, and XREAD
gives its next entry without the one that was confirmed.

Cause (read): `sequencer.guard` (internal/island/order/once.go) logs, for a Repeated answer, only the state of each op's own
key. A command whose rows the host picks has no op for them, so its keeper gets the head and none of the rows (shown.go
is not asked), and goes on serving its own side's members.

In the control the link is cut before the writes, so that the repeats are the first runs.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from lib.case import SetupError, now, run, sleep
from lib.resp import Refusal
from lib.up import Client, SteadySites, radio, site

SCRIPT = "return redis.call('HINCRBY', KEYS[1], 'beds', 5)"
# Before, the write, the read, and whether that shows the write.
SCENES = [
    (["RPUSH", "pushed", "a"], ["RPUSH", "pushed", "b"], ["LRANGE", "pushed", 0, -1], lambda got: "b" in got),
    (["RPUSH", "popped", "a", "b"], ["LPOP", "popped"], ["LRANGE", "popped", 0, -1], lambda got: "a" not in got),
    (["XADD", "log", "*", "n", 1], ["XADD", "log", "*", "n", 2], ["XLEN", "log"], lambda got: got == 2),
    (["XADD", "jobs", "*", "n", 1], ["XGROUP", "CREATE", "jobs", "g", 0], ["XINFO", "GROUPS", "jobs"], lambda got: len(got) == 1),
    (["HSET", "ward", "beds", 1], ["EVAL", SCRIPT, 1, "ward"], ["HGET", "ward", "beds"], lambda got: got == "6"),
]


def answer(conn, *words):
    end = now() + 40
    while isinstance(reply := conn(*words), Refusal):
        if now() > end or not reply.startswith(("TRYAGAIN", "STALE", "UNCERTAIN")):
            raise SetupError(f"{words}: {reply}")
        sleep(0.02)
    return reply


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32, 16), site("b", 48, 24)], [radio("ab", 20, 4)]) as mesh:
        north, apps = Client(mesh.nodes["a-0"]["resp"]), [mesh.at("b-1") for _ in SCENES]
        for (before, _, read, _), app in zip(SCENES, apps):
            north.insist(*before)
            sleep(0.2)
            answer(app, *read)
        mesh.fault("link", name="ab", **({"up": False} if control else {"one_way": "b"}))
        for i, app in enumerate(apps):
            app.send(["ATOLL.ONCE", f"id{i}", *SCENES[i][1]])
        sleep(0.2)
        mesh.split("b")
        mesh.fault("link", name="ab", up=True, one_way="none")
        first = [app.reply() for app in apps]
        if not control and not any(str(reply).startswith("UNCERTAIN") for reply in first):
            raise SetupError(f"the first attempts gave {first}")
        mesh.settle(["a-0", "a-1", "a-2"])
        for i in range(125):
            north.insist("SET", f"bulk{i}", os.urandom(16384))
        mesh.fault("heal")

        def repeat(i):
            _, write, read, shows = SCENES[i]
            said = answer(apps[i], "ATOLL.ONCE", f"id{i}", *write)
            got = answer(apps[i], *read)
            return "" if shows(got) else f"{write[0]} gave {said!r}, and then {read[0]} gave {got!r}"

        with ThreadPoolExecutor(len(SCENES)) as pool:
            missed = list(filter(None, pool.map(repeat, range(len(SCENES)))))
        return bool(missed), "; ".join(missed) or "each read showed its connection's write"


run(test)
