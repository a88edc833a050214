# A session's saved SET lost to its own earlier SET

**Found by** a model-run tester with a record of all requests (`test/cases/sessions/moved-session-set-loses-to-own.py`).

**How it showed.** Another app's floor stamped a key 1.8 s ahead, and the session's `SET first` inherited that. The session moved to a cache, which lost its keepers. Its `SET second` was saved, and lost the merge to `first`.

**Cause.** A cache lets a plain `SET` go to a copy that lacks what was shown, because it is the later write. That took the time at which records were shown for a bound on their stamps. Floors and wrong clocks break that, for tokens, forgotten states and a dropped copy alike.

**Fix.** A store keeps the greatest stamp in each of 4,096 groups of keys. A source tells its caches those that are ahead of the clock, with its answers. A cache lifts a write above its key's group, unless its source is sure to have all that it has shown (`cache/leads.go`).

**Test.** `TestAPlainSetOutranksAValueOfItsSessionThatIsStampedAhead`, with a stamp an hour ahead, for an island with no keeper and for one with other keepers. It also requires that another key is not lifted.

**Cost.** 32 KiB and one more hash of each written key in a store, and 32 KiB for each cache that is told anything. A cut-off cache's write is lifted needlessly if its group has another key that is ahead.

**Options that lost.** The greatest stamp in the token, or a longer wait, would lift or refuse every key for one that is ahead, and for days after a wrong clock.

**Left then.** A cache forgot these stamps when it restarted, and its next `SET` of the key lost to the one before.

**Closed since.** A cache saves the stamps that are ahead in `meta`, within a second. That is one byte while none is, and about 32 KiB if every group has one.
`TestAPlainSetOutranksAValueStampedAheadThatItsCacheSavedBeforeARestart` fails without it. A cache that crashed within that second still forgot.

**That second.** A cache now withholds a keeper's answers until its disk has any new stamp that is over 2.5 s ahead. `TestAPlainSetOutranksAValueStampedAheadThatItsCacheConfirmedAsItCrashed` fails without it. The cost is one sync of `meta` for each message that brings such a stamp, which only a wrong clock makes.

A floor's stamp is at most 1.8 s ahead, and does not wait, or every doubt would stall all caches. To lose to one, a cache must crash, start, join another island and save the key within that time.
