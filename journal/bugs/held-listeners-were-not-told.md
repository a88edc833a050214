# Watches and subscribers went stale in silence while their node doubted its users

**Found by** a model-run tester of clients (`test/cases/watches/silent-while-users-are-awaited.py`).

**How it showed.** After a heal over 64 kbit/s, they got neither values nor a warning for 5 to 18 s.

**Cause.** The hold for news of users came ahead of every update, `STALE` included, and had no limit.

**Fix.** After 1.8 s, counted from before any freeze, a watch ends with `STALE`. A subscriber gets `stale`, and `fresh` once it has caught up.

**Test.** `TestListenersAreToldWhenDoubtOfTheirUserHoldsTheirUpdates`.

**Cost.** None.
