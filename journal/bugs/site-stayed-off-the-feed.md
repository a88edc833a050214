# A site that had left the feed stayed off it for minutes

**Seen.** In a full `tidewater`, two sites left the feed 22 s into the first heal, on a radio with five times the room. They took a parcel every 5 s for two minutes, and refused 50,000 reads a second.

**Causes.**

1. [Long passes](../decisions/long-passes-and-links.md) kept the link under the feed's rate, and it was found full.
2. A paused site could return only by backlog. A busy sender spaced each parcel over 4 s, which is as long as batches are kept. So the next gap needed a parcel too.
3. A path that had been judged thin was cleared by what it carried at one instant. Between two parcels that was nothing.

**Fix.** The live feed starts again after 3 s unless a link is known to be thin, and one parcel fills the gap behind it. No parcel that anyone waits for is spaced. A thin path is cleared by the most that it has carried since the verdict.
`TestANodeThatIsBehindGetsTheLiveFeedAgainUnlessItsLinkIsThin` has the first; the third has no test.

**What failed.** With 3 s always, a link of 0.5 Mbit/s got the feed back before it had been judged thin, and a read there was refused. So the stop lasts up to 15 s while the link has not carried the feed's rate.
Asking for recent batches beside a parcel was not built: on a link that really is thin they would hold the parcel up.
