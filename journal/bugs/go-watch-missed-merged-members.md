# The Go client's watch missed merged members

**Found by** a model-run tester of clients.

**How it showed.** An app that read a hash after each event kept a wrong copy of about 365 of 400 hashes after a heal.

**Cause.** A merge brings a head before its rows. The node names the key again under the same version, and the client dropped that as a repeat.

**Fix.** It drops no repeat of a collection.

**Test.** `TestAWatchRepeatsACollectionUnderOneVersion`, and the case `clients/go-watch-misses-merged-members`.

**Cost.** After an interruption, a watch gives every collection again.
