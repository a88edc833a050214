# A doubt about one key picked the winner of another

**Found by** a model-run tester with a record of all requests (`test/cases/merges/earlier-write-wins.py`). The manual admitted it.

**How it showed.** `SET other` was `UNCERTAIN`. The session's next write, to a different key, beat one that another island made 0.2 s later.

**Cause.** A session had one floor for all keys, and a request one for all its operations.

**Fix.** Tokens and requests have floors by a 16-bit hash of the key (`session/floors.go`). The Go client names the keys of the writes that it lost. A floor for all keys remains where they are unknown: a bare `IFLOST` token, an old token, or over 128 keys. The connection now waits that one out, so it lifts nothing. The floors travel under spare origins, so old Go clients carry them.

**Tests.** `TestADoubtAboutOneKeyDoesNotLiftAnother`, `TestAFloorForAllKeysIsWaitedOutAndLiftsNothing` and `TestALostConnectionGivesFloorsToTheKeysOfItsWritesAlone`.

**Cost.** A token grows by about 22 characters for each key in doubt, for a minute. Writes after a floor for all keys wait up to 1.8 s. One key in 65,536 shares a floor with each one in doubt.

**Option that lost.** Waiting out every floor needs no new token. But every lost keeper would then stop its apps' writes for 1.8 s.

**Left.** A write to the key in doubt was still timed up to 1.8 s ahead. [Most now wait](../bugs/write-after-doubt-beat-a-later-one.md). A floor for all keys from a clock that is further ahead still lifts, since the wait could be days.

**Why that is left.** An app's `SET k 1` is uncertain at time 0. It saves `SET k 2` at 0.2 s in its own island. In the other island:

1. Another app sets `k` at 1 s, and the delayed `SET k 1` then replaces that, so it is stamped 1 s. `SET k 2` must win.
2. `SET k 1` never arrives. Another app sets `k` at 1 s, and should win.

The app's island sees the same in both, so it gives one stamp, and the other island's state has a base stamped 1 s in both. Three ways out were weighed, and the last was tried (`test/cases/merges/write-after-doubt-beats-later`, open).
- Let no write replace one that is later than its own sending. A busy key would then refuse all its far writers.
- Name the write in doubt in both states. That gives no total order among three writes.
- Hold each reply until its stamp has passed. The two writes of the second run then overlap, and either may win. Built in the keeper's requester, that passed the case, and was undone.
  A Go app that sets one key with a deadline of 0.25 s then saved nothing for the 22 s after a pause of 1 s, against 1.0 s without it. Each held reply ended in a cancel, which [raised the floor again](../bugs/go-deadline-renewed-its-floor.md). Other apps' writes, which inherit the stamp, would have to be held too.
