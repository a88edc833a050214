# An increment early in a merge missed the other side's writes (partly open)

**Found by** three routes. The manual admitted the low answer. A model-run tester of the core showed that the total can be wrong too (`cases/heart-increment-after-heal-lost`). A sweep found the third form, in seed 310100810, and that tester its twin (`cases/heart-restarted-keeper-increments-old-value`).

**How it showed.** For 25 s after a heal, under one host:

- An increment's answer left out the other side's increments.
- Ten decrements of a key that the other side had recounted were saved, and then lost to that `SET`.
- Through a keeper that lagged its own island, the answer left out that island's increments too. One that had restarted in the merge went on so past the 25 s, and ran the other side's `ATOLL.ONCE` IDs again. Only exempt records ever became late, and these were due.

**What the brief promises.** One host orders an island's writes, and none is silently dropped. It gives reads 30 s to agree. So the second is the worst, and the third had no excuse at all.

**Cause.** Increments did not ask for their key's state, since [asking for all of them stalled a storm](merge-granted-a-lock-twice.md) for 14 s.

**Fix.** An increment now asks in three cases.

| Case | If no answer comes in 1 s |
|---|---|
| A read at its keeper would have no excuse. An ID on the list is then refused too | Refused |
| The list of keys says that the other side set it to a number, or deleted it | Refused |
| Its keeper has not had over 32 writes open at once in this merge | It goes without |

**Tests.** The three in `internal/sim/merge_counters_test.go`.

**Cost.** On a quiet keeper, a counter's first increment in a merge waits a round trip to the other side. A list has a second hash for each key that was set to a number or deleted. This was not drilled at full size.

**Still open** (`cases/merge-busy-increment-answers-low`). On a busy keeper the answer can be low for 25 s. Until the list has come, a few seconds in, its increments can also still lose to a recount. They do so for 25 s if the key was set to text. They are then in the history.

**Considered for the rest.**
- Correcting only the answer, once the state has come. The app's next `GET` would show less than its increment did.
- A [floor](increment-after-doubt.md) at the time of the merge, so that increments carry over to a recount. A counter that is never set again would grow by 10 bytes at every merge, and each increment sends its whole state.
