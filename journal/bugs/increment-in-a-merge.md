# An increment early in a merge missed the other side's writes

**Found by** three routes. The manual admitted the low answer. A model-run tester of the core showed that the total can be wrong too (`test/cases/one-host/increment-after-heal-lost`). A sweep found the third form, in seed 310100810, and that tester its twin (`test/cases/one-host/restarted-keeper-increments-old-value`).

**How it showed.** For 25 s after a heal, under one host:

- An increment's answer left out the other side's increments.
- Ten decrements of a key that the other side had recounted were saved, and then lost to that `SET`.
- Through a keeper that lagged its own island, the answer left out that island's increments too. One that had restarted in the merge went on so past the 25 s, and ran the other side's `ATOLL.ONCE` IDs again. Only exempt records ever became late, and these were due.

**What the brief promises.** One host orders an island's writes, and none is silently dropped. It gives reads 30 s to agree. So the second is the worst, and the third had no excuse at all.

**Cause.** Increments did not ask for their key's state, since [asking for all of them stalled a storm](merge-granted-a-lock-twice.md) for 14 s.

**First fix.** An increment asked in three cases.

| Case | If no answer comes in 1 s |
|---|---|
| A read at its keeper would have no excuse. An ID on the list is then refused too | Refused |
| The list of keys says that the other side set it to a number, or deleted it | Refused |
| Its keeper has not had over 32 writes open at once in this merge | It goes without |

That left a busy keeper's answers low for 25 s, and its increments could still lose to a `SET` (`test/cases/one-host/busy-increment-answers-low`).

**Fix.** Every increment asks, as a condition does, and is refused if no answer comes in 1 s. The table above is gone, with its count of open writes and the list's second hash.

The stall that had ruled this out was measured again: two sites of three keepers on four cores, 50 Mbit/s and 60 ms, shared keys, 55% sets, 35% increments and 10% compare-and-sets. One run each, on a busy machine that was the limit in all of them:

| Writes/s | Longest wait at the heal, first fix | All increments ask |
|---|---|---|
| 13,000 | Not run | 0.7 s |
| 19,000 | 1.1 s | 2.4 s |
| 30,000 | Over 10 s, with about a fifth of the writes saved | 16 s, with none saved for 14 s and two needless changes of host |

So the stall comes when the processors cannot carry the load, and then it comes either way. Asking lowers that load, and makes the stall deeper.

**Tests.** The three in `internal/sim/merge_counters_test.go`. `TestABusyKeepersIncrementsBuildOnTheOtherSide` replaces one that required the low answer.

**Cost.** In a merge, a counter's first increment at a keeper waits a round trip to the other side, with its connection's later writes. Once the list of keys has come, only counters that the other side has changed do so.
They get `TRYAGAIN` while that side takes over 1 s to answer. This was not drilled at full size.

**Rejected.**
- Correcting only the answer, once the state has come. The app's next `GET` would show less than its increment did.
- A [floor](increment-after-doubt.md) at the time of the merge, so that increments carry over to a recount. A counter that is never set again would grow by 10 bytes at every merge, and each increment sends its whole state.
