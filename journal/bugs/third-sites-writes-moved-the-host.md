# Bulk writes from a third site moved the host

**Found by** reading, when [the host's own site](bulk-writes-unseated-the-host.md) was mended.

**How it showed.** A small site near the host wrote 5 Mbit/s, and the larger side was behind a radio of 3. The host moved there and back. All writes waited 4 s, or 10 s if the radio's round trip was 200 ms.

**Cause.** Only a host could say that its site makes most of the writes.

**Fix.** The node that sends a site's writes on to another site says so too, by their share of the feed (`role/member/origins.go`). The election already heeded that bid from any node, so older releases agree.
With 3.5 to 12 Mbit/s on round trips of 30 and 200 ms, no host now moves, and the longest wait beyond the radio is 2.0 s. That is as for writes at the host's site.

**Test.** `TestBulkWritesFromAThirdSiteMoveNoHost`.

**On the way.** At first every such site said so, even if it and the host's site had most of the nodes. The wide side then has one of the two, so the bid is of no use. Its advert shifted the random loss in `TestFarWritersPastTheirLinkAreRefusedAtOnce`, which saved 1,519 writes a second against its limit of 1,530.
That test is near its limit either way: four other seeds saved 1,560 to 1,638 with the advert, and 1,542 to 1,620 without. Why they spread so was not traced.

**Cost.** One advert when a site comes to make two thirds of a busy feed, and one when that ends.

**Left.** The writes of several sites are not added up. And bulk writes can still send a link to a [thinner backup](full-radio-left-for-thinner-backup.md).
