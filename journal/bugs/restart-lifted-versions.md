# A keeper's restart changed the versions of keys that nobody wrote

**Found by** the audit, in a model-run last check: three broken watches in one run of `stalls`.

**How it showed.** Three keepers were killed and started. All nodes then gave unchanged keys a second, higher version. Values were right, and no version fell.

**Cause.** The replay joined a record whose key the checkpoint already had as freed. The store took it for [a written-off site's late write](written-off-site-lowered-versions.md), and lifted the versions of that whole log.

**Fix.** A write that the store has had already lifts nothing.

**Test.** `TestAWriteThatComesAgainAfterItsKeyWasFreedLiftsNoVersion`, seen to fail.

**Cost.** One comparison of contexts when a write meets a freed key.
