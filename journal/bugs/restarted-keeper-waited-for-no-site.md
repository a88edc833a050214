# A keeper that had missed a write gave its next OK with no wait for another site

**Found by** a model-run tester of [that wait](../decisions/offsite-ok.md) (`test/cases/fresh-reads/restarted-keeper-waits-for-no-other-site.py`).

**How it showed.** In a quiet mesh, a keeper of the host's site restarted 3 s after a write. Its next `OK` took 10 ms. Its site froze, and 8 s later the other gave the old value. A pause does the same.

**Cause.** A keeper takes the other sites to be far behind if it has no word that they hold a batch which it applied 0.8 s ago. Word is repeated for 2 s, but the feed keeps batches for 4 s. So it caught up on a batch whose word it would never hear.

**Fix.** Word can be missed at a start, a change of route, a new epoch or a new copy. The keeper then drops its samples. It takes new ones only of batches that the next proof does not name, and of those whose `OK` it holds (`order/offsite.go`). With no samples it waits.

**Test.** `TestAKeeperThatMissedAWriteStillWaitsForAnotherSite` got an `OK` in 10 ms after both faults. Its first version stayed away for 4 s, and passed with no fix: older records come as a parcel, which is not sampled.

**Cost.** No bytes. If the other sites really are far behind, a keeper takes 0.8 s to learn that again after each such change, and its writes wait meanwhile.

**Option that lost,** on paper. The host could repeat its word at each change of view. That adds messages, and a keeper that joins the feed over 2 s later still misses them.
