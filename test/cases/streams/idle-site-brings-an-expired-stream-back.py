"""A stream that has expired comes back at a merge, with no deadline, though no app wrote on the other side.

Promises: A56 (guarantees.md: a value "comes back at a merge if another island renewed it"), A35, A58.
Trigger: a stream was written under two hosts and trimmed, and a split comes while deleted keys are being freed. Its one app lets it
expire, and begins it anew with a deadline. After the merge it has the expired entries again, and no deadline. That is so even if the
new stream had expired too.
Cause: only a host clears a stream's loose flag (internal/storage/store/streams.go), so the idle side's new host tends the stream,
and stream.forget drops the spent run. State.Tended (internal/data/record/tended.go) logs that as a live head with the old deadline.
extent.outlives disregards such a head only if the write that it tends was deleted, so after an expiry State.unite takes it for a renewal.
In the control the stream is not trimmed, so there is no chore.
"""

from lib.case import SetupError, run, sleep, until
from lib.up import Sites, radio, site

LIVES_MS = {"running": 600_000, "ended": 300}


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab")]) as mesh:

        def part() -> None:
            mesh.split("b")
            mesh.agree("b-0", "b-1")
            sleep(1)

        def merge() -> None:
            mesh.fault("heal")
            mesh.agree()
            until("end of the merge", lambda: len({mesh.info(n)["atoll_fingerprint"] for n in mesh.nodes}) == 1)
            sleep(2)

        app, far = mesh.client("a-1"), mesh.client("b-1")
        part()
        for key in LIVES_MS:
            far.insist("XADD", key, "*", "v", "trimmed")
        merge()
        for key in LIVES_MS:
            app.insist("XADD", key, "MAXLEN", 9 if control else 1, "*", "v", "expired")
        sleep(1)
        for batch in range(3):
            names = [f"gone:{batch}:{i}" for i in range(400)]
            app.insist("MSET", *[word for name in names for word in (name, 1)])
            app.insist("DEL", *names)
        sleep(2)  # The floor rises.
        part()
        for key, life in LIVES_MS.items():
            app.insist("PEXPIRE", key, 300)
            sleep(0.6)
            app.insist("XADD", key, "*", "v", "new")
            app.insist("PEXPIRE", key, life)
        sleep(1)

        def read() -> dict[str, tuple[list[str], str]]:
            return {
                key: ([e[1][1] for e in app.insist("XRANGE", key, "-", "+")], {-1: "no deadline", -2: "missing"}.get(app.insist("TTL", key), "timed"))
                for key in LIVES_MS
            }

        if (before := read()) != {"running": (["new"], "timed"), "ended": ([], "missing")}:
            raise SetupError(f"in the split the app read {before}")
        merge()
        after = read()
        return after != before, f"before the merge {before}; after it {after}"


run(test)
