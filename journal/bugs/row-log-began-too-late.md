# A site that lost a thin link refused a collection that it had just read

**Seen.** `TestASiteThatRejoinsOverAThinLinkReadsItsOwnCollections` failed whenever a change moved its timing. After the cut, the far site refused its hash.

**Cause.** The keeper at the other end sends a collection's changed rows with each answer, from a log of the batches that the site has missed. It began that log at the site's first use of a collection, from the last 4 s of batches. Here that came 6 s after a write that the site had missed, so the rows could not be vouched for. The test passed only when a parcel or a resend had brought that write in time.

**Fix.** The log begins when the site leaves the feed, if the store has any collection. That costs a second decoding of each batch meanwhile.
