# A site that rejoined over a thin link could not use its own collections

**Found by** a model-run tester of the mesh (`test/cases/mesh/thin-merge-refuses-collection-writes.py`).

**How it showed.** `HSET`, `SADD`, `XADD` and a new `ATOLL.ONCE` got `TRYAGAIN` until the site's whole backlog had crossed.

**Cause.** The site served through a keeper of the other side, and demanded that this one hold all of its own side's records. Only commands on strings could do without.

**Fix.** Such a write now names those records as ones that it must follow (`internal/role/cache/own_side.go`). The host then treats it like any write in a merge: it asks for the keys' states and rows, and holds an ID that those records may have used.

Reads of those collections were refused too. The gateway now runs them at the host, as a transaction would (`internal/role/cache/own_rows.go`).

**Why the answer is right.** It is the answer that an app on the other side already gets, and that acts on what both sides have saved.

**Test.** `TestASiteThatRejoinsOverAThinLinkRunsEveryCommandOnItsOwnCollections`, and `TestASiteThatRejoinsOverAThinLinkReadsItsOwnCollections`. In the case, the longest wait fell from the whole 15 s to 2 s.

**Cost.** The first write of each key takes one or two more round trips. Each such read is an entry in the log until the merge ends, and one of a collection of over 128 KiB is still refused. It needs feature level 2.
