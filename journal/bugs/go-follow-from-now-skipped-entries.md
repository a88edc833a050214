# The Go client's Follow from "$" skipped entries

**Found by** a model-run tester of clients (`test/cases/clients/go-follow-from-now-skips-entries.py`).

**How it showed.** A follower that had yielded nothing yet never got the entries that were added while it changed its node.

**Cause.** Each poll and retry sent `$` again, which then stood for a later place.

**Fix.** `Follow` turns it into an ID once.

**Test.** `TestFollowFromNowKeepsItsPlaceBeforeTheFirstEntry`.

**Cost.** One look-up as it starts.
