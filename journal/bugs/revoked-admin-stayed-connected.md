# A revoked administrator kept its connection

**Found by** a model-run tester of users and guards (`test/cases/guards/revoked-admin-stays-connected.py`).

**How it showed.** A user that was turned off during its own `ACL SETUSER` kept all rights for good.

**Cause.** Whatever arrived during an edit passed for that connection's own change. An edit could also run just after its author's revocation had come, and so beat it.

**Fix.** An edit is signed with its author as it was judged, and the table refuses it if that user has changed. A connection is excused only from the very entries that its own edit made.

**Tests.** `TestARevocationThatComesDuringAnEditEndsTheEditor` and `TestAUserThatShutsItselfOutStaysUntilAnotherDoes`.

**Cost.** None.
