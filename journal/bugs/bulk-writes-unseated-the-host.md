# Bulk writes at the host's site sent the host to and fro

**Found by** a model-run tester of paths (`test/cases/one-host/bulk-writes-unseat-healthy-host`). It came from [keeping the host off a thin link](../decisions/host-behind-a-thin-link.md).

**How it showed.** With no fault, 6 Mbit/s of writes beside a radio of 3 left the island with no host for 5 to 18 s at a time.

**Cause.** The side with most nodes got the host, though it made no writes and was far behind. Once there, the link throttled the writers, so it passed its trial, and the host went back.

**Fix.** A write is marked when it leaves its site. A host whose own site makes most of a busy feed says so in its bid, and sides then count for nothing (`core/bid.go`).
That lasts while the link is thin, or the host would move as the burst ends.

**Test.** `TestTheHostStaysAtTheSiteThatMakesTheWrites`.

**Cost.** The larger side is out of service for as long as such a load lasts.

**Left.** Only the host's own site counts. Bulk writes from a third site on its side of the link can still move it.
