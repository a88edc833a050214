# Fetched rows filled the feed's way back

**Seen.** `TestFetchesLeaveTheLinkToOtherWrites`: a plain write took 737 ms, where 700 are allowed.

**Cause.** The tree moved just after the heal, so the feed crossed two new links in a row, each starting at 25 to 50 KB/s. The host logs what it fetches, and a write's answer waits behind those 25 KB. Fetches were paced only by the time of their own answers, so the host asked for two more while the feed still waited.

**Fix, in part.** A fetch keeps its place in the window while over 8 KB of the feed wait for one of the host's links, for up to a second.

Over 40 seeds the worst write went from 737 to 671 ms. The mean of each seed's worst did not move: 353 and 359 ms. The rest is the new links' slow start. A host does not see a queue at a relay.
