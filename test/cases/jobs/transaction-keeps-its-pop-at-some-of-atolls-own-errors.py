"""A transaction or script that meets one of Atoll's own errors still keeps its pop, so the job is lost.

Promise (docs/commands.md): "If a command passes a limit, or gets another error that Redis would not give, none takes effect."
Of scripts: "One that Redis would not give undoes them all ... So does the lack of a library."

Steps: one job is in a list. MULTI, LPOP, one more command, EXEC. Valkey runs each of those without an error.

Expected: an error for all of it, and the job still in the list. Seen: the pop is saved, and the other command fails, for
- an EVAL that needs a library which Atoll lacks (cmsgpack; also struct, redis.set_repl and others),
- an LCS, and a PUBLISH, past their stated limits,
- SELECT 1, after which the transaction's writes land in the only database,
- and in a script, HSCAN with the cursor that the app's own HSCAN has just given. A cursor from a script fails so after a change of host.

Cause (read): `Script.Run` (internal/api/lua/redis.go) undoes for a missing library only if that script has written, not its
request. LCS, PUBLISH and SELECT find their errors at the app's node, as the reply is worded, so neither `spoils` nor
`markJoint` (internal/api/server/transaction.go) sees them. `refusal.IsOwn` lacks the words for a database and a cursor,
and a host's scripts have a table of cursors of their own.

In the control the other command is one that works.
"""

from lib.case import run
from lib.resp import Refusal
from lib.up import Client, SteadySites, site

SCAN = "redis.call('LPOP', KEYS[1]) return redis.call('HSCAN', KEYS[2], ARGV[1])"


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32)]) as mesh:
        app = Client(mesh.nodes["a-1"]["resp"])
        app.insist("SET", "text", "a" * (200 if control else 2000))
        app.insist("HSET", "hash", *[word for i in range(400) for word in (f"field{i}", i)])
        others = {
            "EVAL": ["EVAL", "return cjson.encode({1})" if control else "return cmsgpack.pack({1})", 0],
            "LCS": ["LCS", "text", "text", "LEN"],
            "PUBLISH": ["PUBLISH", "c" * (30 if control else 3000), "done"],
            "SELECT": ["SELECT", 0 if control else 1],
        }
        lost = []

        def judge(name, reply):
            if isinstance(reply, Refusal) and app.insist("LLEN", name) == 0:
                lost.append(f"{name} ({reply[:48]})")

        for name, other in others.items():
            app.insist("RPUSH", name, "job")
            reply = app.pipeline([["MULTI"], ["LPOP", name], other, ["EXEC"]])[-1]
            judge(name, reply if isinstance(reply, Refusal) else reply[1])
        app.insist("RPUSH", "HSCAN", "job")
        judge("HSCAN", app("EVAL", SCAN, 2, "HSCAN", "hash", 0 if control else app.insist("HSCAN", "hash", 0)[0]))
        return bool(lost), "the pop stayed beside the error of " + ", ".join(lost) if lost else "no pop stayed beside an error"


run(test)
