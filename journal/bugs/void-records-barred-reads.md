# A node waited for good for records that had been discarded

**Found by** a sweep of new seeds: 410200222 and 410400234 at `346d9e0`, 2 in 10,000. It was not tried on real processes.

**How it showed.** Long after the last fault, with every node holding the same records, two or three nodes refused every read with `no proof of freshness`. So did the caches that used them.

**Cause.** A former standby brought an unsaved tail to a merge, and then discarded it. The barrier took those records off its lists of what is named, due and exempt, but not off its list of ended excuses.
A node that had restarted in the split has no excuse for a stranger's records, so it went on waiting for them. Only a named record can be waived, so that never ended.

**Fix.** One function ends an exemption, with its excuses, whether the record has come or is void.

**Test.** `TestReadsDoNotWaitForRecordsThatAHostHasDropped`, which also covers a merge of over 25 s. Both parts fail without the fix, and both seeds pass with it.

**A wrong guess.** The nodes showed as caches that were not settled, so I first looked at the choice of roles.
