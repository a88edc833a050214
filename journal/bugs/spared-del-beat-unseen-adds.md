# A closing client's `DEL` beat another island's adds, or was refused

**Found by** a model-run tester of [the fix for a proxy's held write](proxy-brief-hold-lost-a-value.md), which caused it (`types/closing-clients-del-beats-unseen-adds`, `types/closing-clients-del-is-too-large`). It was never released.

**How it showed.** A script's `DEL` of a set sent the other side's adds to the history. Its `DEL` of 50 fresh values of 60 kB got `ERR too much old data`.

**Cause.** To keep the members, the `DEL` left a string's marker, which beats all earlier adds. And the kept values counted against the request's room.

**Fix.** The host archives just the recent members, and then runs an ordinary `DEL`. It keeps no more once the request has made 1 MiB.

**Test.** `TestSparingChangesNothingElseOfADel`.

**Cost.** A held write can still lose values past that 1 MiB, or past a collection's first 10,000 members.
