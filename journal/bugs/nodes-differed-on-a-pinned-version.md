# Nodes gave different versions of a pinned key

**Found by** a model-run tester with a record of all requests (`record/pinned-key-has-two-versions`). Release 0.4.0 did not have it.

**How it showed.** A key was freed, written again, and [pinned](../decisions/pins.md) after a doubt. Two sites then gave different versions of it for good, and `ATOLL.SETIF` failed.

**Cause.** A pinned version counted the records in the key's context. A node that has forgotten a freed key lacks that part of it. Every pin had this flaw, and [pinned counters](uncertain-write-ended-a-later-count.md) made it likely.

**Fix.** The version lists the siblings' places, as a collection's does (`record/pinned_version.go`).

**Tests.** `TestAPinnedKeysVersionIsTheSameWithTheContextOfAFreedKey` fails without it. The property test of rising versions passed 20,000 histories.

**Cost.** Such a version has about 60 more characters for each sibling.

**Option that lost,** on paper. Leaving out what the floor covers would lower the version each time that the floor rose.
