# Users that had not changed waited for those that had

**Found by** a model-run tester of guards (`test/cases/guards/unchanged-user-waits-for-others-on-a-thin-link.py`).

**How it showed.** 100 passwords changed in a split. After a heal over 64 kbit/s, another user was refused for about 10 s.

**Cause.** Nodes wait by bucket, and 100 users fill nearly all 32.

**Fix.** A node's first offer has 4 bytes of hash for each user, which are passed on to the nodes that wait. One whose own hash is among them is served. Warnings also no longer go to a peer whose summary has those users, or has yet to come. They had crossed the thin link twice a second, and each drew an offer.

| Simulated, 10 or 20 seeds | An unchanged user, 64 kbit/s | 200 changed users, 128 kbit/s |
|---|---|---|
| Before | As long as the changed | 2.8 to 5.0 s |
| Hashes ahead of the answer | 1.6 to 7.4 s | |
| Hashes with every offer | 0 | 2.8 to 6.5 s |
| With a node's first offer | 0 to 1.8 s | 2.5 to 5.4 s |
| **That, and fewer warnings** | 0 to 0.4 s | 1.8 to 4.3 s |

**Test.** `TestAUserThatHasNotChangedWaitsForNoOthers`.

**Cost.** Up to 2 KiB from each node that offers users. Over about 440 users, no hashes are sent.

**Left.** The changed users still wait 4 to 10 s at 64 kbit/s.
