# A merge hid writes from a subscriber

**Found by** reading, while [other missed events](subscribers-not-told.md) were fixed. `test/cases/watches/overtakes-subscriber` shows it.

**How it showed.** The far side deleted a key in a split, and set it again just after the heal. A subscriber heard `set`, and neither `del` nor `stale`. Nor did it hear of a write that lost the merge.

**Cause.** A gap was marked when the late write came. A parcel leaves out a key whose state the node has already, and a loser changes no version.

**Fix.** The store is told which records its copy lacks. A write that takes a key past any of them marks the gap at once, so `stale` comes before its event. A loser marks it too.

**Test.** Two more rows in `TestASubscriberThatMissesAnEventIsTold`.

**Cost.** In a merge, a key's first write from the side that is missing gives `stale`, even if that side had not changed the key.

**Rejected.** `stale` for every parcel. It would come after the event that it is about, and to subscribers that had missed nothing.
