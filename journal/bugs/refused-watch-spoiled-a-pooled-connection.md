# A refused `WATCH` spoiled a pooled connection's next transaction

**Found by** a model-run tester of clients (`test/cases/clients/refused-watch-spoils-pooled-connection.py`).

**How it showed.** Long after a `WATCH` had got `STALE`, a plain pipeline of redis-py on other keys raised `WatchError`.

**Cause.** The keys stay watched, so that an app which goes on all the same runs nothing unguarded. A library sends no `UNWATCH` after the error.

**Fix.** If a library has waited for the refusal, the keys count again only once a command names them, and not at all after a second's rest. Such an app has been told that nothing is watched, and Redis runs its transaction too. A pipelined `WATCH`, and any on a connection with no `HELLO` or `CLIENT SETINFO`, spoils it as before.

**Tests.** `TestARefusedWatchSpoilsOnlyWhatItsAppGoesOnWith`. Its row for an app that reads the key shows what is left.

**Cost.** An app whose library tells it of the error, and that ignores it, is no longer guarded after a second's rest or on other keys.

**Left.** A new borrower that comes within a second and names the key still gets nil once. It sends the same bytes as an app that ignores the error, whose transaction must not run.

**Rejected.** Closing the connection. A library that reconnects would run such an app's transaction unguarded.
