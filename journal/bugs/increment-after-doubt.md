# An uncertain SET beat its app's later increment

**Found by** a model-run tester with a record of all requests (`test/cases/sessions/doubt-beats-increment.py`). Another found what was wrong with the first fix
(`sessions/pool-doubt-beats-increment`, `commands-run/increment-refused-in-split` and `commands-run/increment-refused-for-good`).

**How it showed.** The key is 40. `SET 100` is saved as the link fails, and is answered `UNCERTAIN`. The app saves `INCRBY 5` in its own island, and gets 45. After the merge it reads 100.

**Cause.** A floor lifts an increment's stamp, but bases decide a merge, and an increment keeps its base.

**Fix.** The increment keeps its base, and its tally also has the floor of the write in doubt (`record/floor.go`). On reading, a loser's tallies count on the winner if their floor is above its stamp.
So the key ends as 105 if the `SET` was saved, and other islands' increments still add up if it was not. The join is unchanged, and nothing is refused or has to be settled.
Later increments of that counter inherit the floor, since they are ordered after the first. The floor comes from the node's table of keys in doubt, or from the token (`session/overwrites.go`).

**Tests.** `TestASetInDoubtDoesNotBeatTheAppsNextIncrement`, on another connection and on another node; both fail if the host ignores the floor. The property tests of `record` now draw floors, and their naive rule knows them. They passed 20,000 random histories each.

**Cost.** A tally may have a floor, in disk format 5. A counter gains a tally for each such doubt until it is set again, and a token about 26 characters for each of the last 32 keys, for good.
Another app's recount that is timed before the floor also gets those increments. They came at most 1.8 s before it, and mostly after.

**What failed.**
- Raising the base's rank to the floor, under its old name. The property tests refuted that in 24 histories: a `SET` that loses to the raised base still replaces increments under it, so the total and the version fall.
- Making the increment a new base passes the case, and is worse. Most uncertain writes never arrived, and the other island's increments would then go to the history.
- Running the `SET` again first would let it take effect twice.
- Refusing at the node until `ATOLL.OUTCOME` settled the write: one dead keeper blocked the increments for good.
- Refusing at the host while the write could turn up. That was the first fix. It lasted for a whole split, had no end with two nodes switched off, and left a pool's other connections unprotected. It is deleted.

**Not built.** A new base that names the old one, with a host that later adds the other island's tallies by a write. The total would be short until then, and two hosts could both add them.

**Text in doubt** (`test/cases/sessions/doubted-text-replaces-increment`, open). Counting on text as on a delete was tried, and undone. The key is 40, `SET closed` is saved in one island, and `INCRBY 5` with a floor in the other.
The merge gave 5 with 45 in the history, and `closed` was in neither. A floor covers every app's `SET` below it, so a saved write would vanish. Letting the counter win is the raised rank above, under which a version falls.

**No answer, and a move** (`test/cases/sessions/unanswered-set-replaces-increment`, open; nothing was built). In run 1 an app sends `SET 100` to one island, and takes its earlier token to another, where it adds 5. In run 2 another app sends that `SET`.
The second island gets the same bytes in both, and the two merges join the same states. Run 1 should end as 105, and run 2 as 100 by the merge rule. So no floor can be exact. It is no impossibility, since the first host knows whose `SET` it was: each base and tally could name its session, at 10 bytes for every key.

**Left.** A winner that is no integer cannot be counted on, so the counter goes to the history. A bare `IFLOST` token names no keys, so it protects no increment on another node. A `DEL` of a missing key did not beat a `SET` in doubt, which is [fixed](delete-after-doubt.md).

**Since then.** Text in doubt, and no answer with a move, are closed by [claims](../decisions/claims.md).
