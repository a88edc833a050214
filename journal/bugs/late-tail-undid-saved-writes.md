# A standby's late tail granted a lock twice and undid saved decrements

**Found by** a model-run tester of the core, on three nodes with one pause or kill of the standby and no split. 0.2.0 has it.

**How it showed.** Two apps both got `OK` for one `SET NX`, one of them by repeating its `ATOLL.ONCE`. An `IFEQ 40` took effect on a key that ten saved decrements had taken to 30.

**Cause.** A host that loses its standby drops the proposals that it has not confirmed, and orders on without them. The standby kept them, and handed them over when it came back, perhaps hours later.
Their states had been worked out before the island's later writes. [An earlier fix](../decisions/late-tails.md) had only taken their answers away.

**Fix.** The host syncs second, so it knows that it saved none of them. It reports them as dropped, and each opening lists them until an epoch takes them over (`epoch/dropped.go`).
The standby discards them when it follows such an opening, unless it has followed another epoch since, whose island may have saved them. It notes that in `meta`, since its logs keep them until a checkpoint, and answers no roll call before the note is durable.
The barrier does not wait for them. The write's outcome is then `NOT_SAVED`, and its ID can run.

**Tests.** `TestWhatAHostDroppedUndoesNoLaterWrite` fails without the discard, and without the note. The case is `one-host/late-tail-undoes-saved-writes`.
`TestARetryWaitsForALostStandby` expected the late write to be saved. It now expects that it never is, also after one more restart.

**Two holes in the first fix,** from a model-run tester of it.
- A standby that came back during a call reported its tail before it could follow, and so had it taken over. A call now carries the list too (`TestWhatAHostDroppedIsNotTakenOverAtALaterCall`, `one-host/tail-returns-in-election`).
- A standby discarded a tail that it had reported to another island, which then waited for it without end. It now keeps a tail that another caller has heard of (`short-outage/discard-stalls-other-island`; it has no test but that case).

**Ways that I gave up, on paper.**
- The host saves its dropped proposals in the next epoch. The standby's side may resend the same requests, which would count twice.
- The host logs empty records under the same dots. Another island may hold the real ones, and the copies would differ for good.
- The host writes over the keys at once. If the standby's side saved the tail, an older value would replace a saved write.

**Cost.** One more list in reports and openings, and version 5 of `meta`'s state.

**What is left.** If host and standby are both away when the island goes on, nobody knows whether the tail was saved. It then merges as the other side of a split does.
So does that of a standby which has reported to another island. Three more ways were [closed later](dropped-tail-came-back.md).
