# A write just after an uncertain one beat another island's later write

**Found by** a model-run tester of merges (`merges/write-after-doubt-beats-later`). The manual gave it as a limit.

**How it showed.** An app saved a key just after `UNCERTAIN`. Another island saved it 0.1 s later, and lost the merge.

**Cause.** The first was stamped at its floor, up to 1.8 s ahead.

**Fix.** The app's node holds the write until the clock has passed that floor (`server/floors.go`). Sums and other keys do not wait. [The earlier attempt](../decisions/floors-by-key.md) held the reply instead, and starved Go clients with short deadlines, since each cancel raised the floor. Now a connection with `IFLOST` waits only for floors that this node's own answers have left, and no cancel raises those.

**Tests.** `TestAWriteAfterADoubtWaitsForItsKeysFloor` failed without it. `TestAFloorHoldsUpNoIncrementAndNoOtherKey` bounds it.

**Cost.** A write to a key in doubt, and its pipeline, wait until 1.8 s after the uncertain one was sent. An answer that came by timeout is later than that already. One that would then have too little time to cross a long path gets `TRYAGAIN` at once, or it would end uncertain too.

**Left.** A write on a connection with `IFLOST` is still stamped ahead, if its floor is from a lost connection or another node.
