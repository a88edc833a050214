# A link took a full queue for part of its path, and then lost half its packets

**Found by** `TestTheBestNodeTakesNoIslandOverAThinLink`, seed 2. A write waited 5.1 s after a heal over 1 Mbit/s.

**Cause.** Another link's parcel kept the radio's queue full. The link that carried the site's writes gave way in vain, and counted that delay as part of the path: its least round trip went from 20 to 127 ms. But that was all the queue that the radio had, so no delay could show it full again. The link took its own overflow for noise, and sent 1.4 to 4 Mbit/s for as long as it had writes. Answers waited 3 s behind the holes.

**Fix.** A link remembers what it knew before it allowed for a queue of up to 0.3 s. A loss of over 40% with no queue in sight brings that back (`link/retreat.go`).

**Test.** `TestALinkThatTookAFullQueueForPartOfItsPathFindsItAgain`. Without the fix, 4 of its 8 seeds overflow by 30% to 50%; with it none loses a packet that way.

**Left.** A link that settles just under 40% of loss is not corrected.
