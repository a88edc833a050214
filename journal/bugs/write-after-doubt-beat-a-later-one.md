# A write just after an uncertain one beat another island's later write

**Found by** a model-run tester of merges (`merges/write-after-doubt-beats-later`). The manual gave it as a limit.

**How it showed.** An app saved a key just after `UNCERTAIN`. Another island saved it 0.1 s later, and lost the merge.

**Cause.** The first was stamped at its floor, up to 1.8 s ahead.

**Fix.** The app's node holds the write until the clock has passed that floor (`server/floors.go`). Sums and other keys do not wait. [The earlier attempt](../decisions/floors-by-key.md) held the reply instead, and starved Go clients with short deadlines, since each cancel raised the floor. Now a connection with `IFLOST` waits only for floors that this node's own answers have left, and no cancel raises those.

**Tests.** `TestAWriteAfterADoubtWaitsForItsKeysFloor` failed without it. `TestAFloorHoldsUpNoIncrementAndNoOtherKey` bounds it.

**Cost.** A write to a key in doubt, and its pipeline, wait until 1.8 s after the uncertain one was sent. An answer that came by timeout is later than that already. One that would then have too little time to cross a long path gets `TRYAGAIN` at once, or it would end uncertain too.

## Under `IFLOST`

Such a connection did not wait for the floors in its token, since a call that was cancelled in the wait raised them again.

**Fix.** It waits too. The Go client lets a cancelled call linger for that long, so it gets its answer. A client of 0.4.0 cannot, so a session that may have given up in one wait is spared the next, and is stamped ahead as before.

**Tests.** `TestAWriteUnderIfLostWaitsForTheFloorThatItsTokenBrought` was an expected failure. `TestACallThatIsCancelledBehindAFloorRaisesNoOther` fails without the longer lingering. `TestASessionThatMayHaveGivenUpInThatWaitIsNotHeldAgain` covers the old client.

**Cost.** After a lost connection, writes to its keys wait up to 1.8 s, the retry included. In `clients/go-deadline-never-writes-again`, a pause of 1 s now stops a hurried app for 2.0 s.
