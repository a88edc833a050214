# A refused `WATCH` spoiled a pooled connection's next transaction

**Found by** a model-run tester of clients (`test/cases/clients/refused-watch-spoils-pooled-connection.py`).

**How it showed.** Long after a `WATCH` had got `STALE`, a plain pipeline of redis-py on other keys raised `WatchError`.

**Cause.** The keys stay watched, so that an app which goes on all the same runs nothing unguarded. A library sends no `UNWATCH` after the error.

**It is open.** A new borrower sends the same bytes as an app that ignores the error, whose transaction must not run.

**Tried, and undone** (1aa8144f). If a library had waited for the refusal, the keys counted again only once a command named them, and not at all after a second's rest. The case held. But the manual promises that the next `EXEC` gives nil, and an app that ignored the error could then run unguarded. That traded a refusal for a wrong answer.

**Test.** The open case above.

**Rejected.** Closing the connection. A library that reconnects would run such an app's transaction unguarded.
