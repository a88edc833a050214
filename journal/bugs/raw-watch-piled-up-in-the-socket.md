# A slow app's watched values grew old in its socket

**Found by** a model-run tester of clients (`test/cases/watches/watch-raw-read-slowly-grows-old.py`).

**How it showed.** With 50 writes a second, an app that took 100 ms for each got values that were replaced over 2 s before.

**Cause.** The node sent whatever the app's kernel would take. An [earlier entry](raw-watch-gave-old-values.md) held that it cannot know more.

**Fix.** For an app on its own machine it can: Linux's `sock_diag` says how much waits in the other socket. A watch looks every 200 ms while it has something to send, and before each send once the app has proved slow. Meanwhile newer values replace the waiting ones. The case's oldest value is now 1.1 s, and that of the slow HTTP watcher 0.4 s.

**Test.** `TestValuesDoNotPileUpInTheSocketOfAnAppOnTheNodesMachine`.

**Cost.** Four system calls for each look. An app that pauses skips more values.

**Left.** An app on another machine, in another network namespace or behind a proxy. Whether it reads at once or leaves a few kilobytes unread, its kernel sends the same packets. One value can also wait for as long as the app does not read at all.
