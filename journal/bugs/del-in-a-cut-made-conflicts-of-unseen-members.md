# After a cut merge, a `DEL` made conflicts of members that it had not seen

**How it showed.** A `DEL` of a set must take what its island has, and spare the rest. If the set had over 10,000 members, or the app's cache had shown members that the host lacked, every member from the missing records went to the history instead.

**Cause.** The host could not tell which of those an app might have seen, so the removal had a form that beat them all.

**Fix.** That form is gone.

- The store looks for the members that came ahead of their records, 10,000 at a turn, and the `DEL` waits among the long requests. A row that changes meanwhile is judged as it changes, so the answer is exact when the search ends. A retry finds the search where it was.
- A cache names the records of the copies that it has asked. The removal takes those too, as it would have in that island.

Two cases are refused until the heal: over 10,000 members or 1 MiB of them came ahead, which no request can remove at once; or the cache had read the collection from a copy that was itself half merged, and the host lacks more than that copy did. A cache that has restarted no longer knows the second, and assumes it.

| Also considered | Why not |
|---|---|
| An index of the rows that are ahead, kept always | Every row of a parcel is ahead while it is imported, so each merge would pay. |
| The removal names each such cell | Its head would carry up to 10,000 ranges until the heal, and each write decodes the head. |
| Copy those cells under the host's own records first | The other side's removal does not replace a copy, so a crash before the `DEL` would bring members back. |

**Tests.** `TestADelOfALargeCollectionInACutMergeSparesJustTheMembersToCome`, `TestADelTakesWhatItsCacheHasShownAndSparesTheRest`, `TestADelIsRefusedWhileTooManyMembersAreAheadOfACutMerge`, and `TestADelTakesTheMembersThatOnlyItsCacheHasShown`, which now allows no conflict.

**Cost.** By the host's budget, the search gets through about 400,000 members a second. So after a cut, a `DEL` of a larger collection first gets `TRYAGAIN`.
