"""In a merge, a stream command answers by rows that the app's node lacks, and the connection's next read goes back on it.

Promise (brief; B9, B10, A15): "Clients read their own writes and never see a key go backwards."

Steps: in a split, the north writes 2 MB, then makes a group, acknowledges an entry, deletes one, and trims a stream. Just
after the heal, an app at the south sends one command on each of those streams, and reads it on the same connection.

Expected: a read that agrees with the answer, or STALE. Seen, until the merge ends:
- XGROUP CREATECONSUMER is saved and gives 1, and XINFO CONSUMERS then gives NOGROUP.
- XGROUP CREATE gives BUSYGROUP, as at any worker's start, and XPENDING then gives NOGROUP.
- XACK and XDEL are confirmed with 0, and the entry is then still pending, or still there.
- XTRIM MAXLEN 1 is confirmed, and XLEN then gives 3.
The same steps with SREM, LREM, LTRIM and ZREMRANGEBYSCORE read right.

Cause (read): `runOnStream` (internal/island/order/streams.go) logs only the rows that a command writes, and the entries
that it gives (`showEntries`). The rows that it has only read, of a group, a delivery or a removed entry, never pass
through `show` (shown.go), which is what keeps other types' answers within what the app's keeper holds.

In the control the app waits for the merge to end.
"""

import os

from lib.case import run, sleep, until
from lib.resp import Refusal
from lib.up import Client, SteadySites, radio, site


def served(app, *words):
    """Gives the first reply that is not a refusal for now."""
    replies = []

    def answered():
        replies.append(app(*words))
        return not (isinstance(replies[-1], Refusal) and replies[-1].startswith(("TRYAGAIN", "STALE")))

    until("answer", answered)
    return replies[-1]


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32, 16), site("b", 48, 24)], [radio("ab", 20, 4)]) as mesh:
        north, app = Client(mesh.nodes["a-0"]["resp"]), mesh.at("b-1")
        first = {key: [north.insist("XADD", key, "*", "n", n) for n in range(3)][0] for key in ("joined", "made", "acked", "deleted", "trimmed")}
        north.insist("XGROUP", "CREATE", "acked", "g", 0)
        north.insist("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "STREAMS", "acked", ">")
        sleep(1)
        served(app, "XLEN", "acked")
        # The north's write in the split, the app's command, its read, and whether that agrees.
        scenes = [
            (["XGROUP", "CREATE", "joined", "g", 0], ["XGROUP", "CREATECONSUMER", "joined", "g", "me"], ["XINFO", "CONSUMERS", "joined", "g"], lambda got: not isinstance(got, Refusal)),
            (["XGROUP", "CREATE", "made", "g", 0], None, ["XPENDING", "made", "g"], lambda got: not isinstance(got, Refusal)),
            (["XACK", "acked", "g", first["acked"]], None, ["XPENDING", "acked", "g"], lambda got: got[0] == 0),
            (["XDEL", "deleted", first["deleted"]], None, ["XRANGE", "deleted", first["deleted"], first["deleted"]], lambda got: got == []),
            (["XTRIM", "trimmed", "MAXLEN", 1], None, ["XLEN", "trimmed"], lambda got: got <= 1),
        ]
        mesh.split("b")
        mesh.settle(["a-0", "a-1", "a-2"])
        for i in range(125):
            north.insist("SET", f"bulk{i}", os.urandom(16384))
        for theirs, *_ in scenes:
            north.insist(*theirs)
        mesh.fault("heal")
        until("common host", lambda: mesh.status("b-1")["epoch"] == mesh.status("a-0")["epoch"] != "")
        if control:
            until("end of the merge", lambda: app("XLEN", "trimmed") == 1, 60)
        sleep(0.5)
        wrong = []
        for theirs, own, read, agrees in scenes:
            said = served(app, *(own or theirs))
            if not agrees(got := served(app, *read)):
                wrong.append(f"{' '.join(map(str, (own or theirs)[:2]))} gave {str(said)[:9]}, and then {read[0]} gave {str(got)[:28]}")
        return bool(wrong), "; ".join(wrong) or "each read agreed with its connection's last answer"


run(test)
