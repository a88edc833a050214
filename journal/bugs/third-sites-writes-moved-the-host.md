# Bulk writes from a third site moved the host

**Found by** reading, when [the host's own site](bulk-writes-unseated-the-host.md) was mended.

**How it showed.** A small site near the host wrote 5 Mbit/s, and the larger side was behind a radio of 3. The host moved there and back. All writes waited 4 s, or 10 s if the radio's round trip was 200 ms.

**Cause.** Only a host could say that its site makes most of the writes.

**Fix.** The node that sends a site's writes on to another site says so too, by their share of the feed (`role/member/origins.go`). The election already heeded that bid from any node, so older releases agree.
With 3.5 to 12 Mbit/s on round trips of 30 and 200 ms, no host now moves, and the longest wait beyond the radio is 2.0 s. That is as for writes at the host's site.

**Test.** `TestBulkWritesFromAThirdSiteMoveNoHost`.

**Cost.** One advert when a site comes to make two thirds of a busy feed, and one when that ends.

**Left.** The writes of several sites are not added up. And bulk writes can still send a link to a [thinner backup](full-radio-left-for-thinner-backup.md).
