# A slow reader's watched values grew old, and it was never told

**How it showed.** An app on its node's machine read 200 values a second, while 1,000 keys changed in each. After 8 s its values were over 4 s old, with no `STALE`.

**Cause.** The node [held values back for at most 1 s](polled-watch-fell-behind.md), so that an app which polls finds recent ones. It took a slow reader for one that polls. The row was first listed as [two runs that look the same](../decisions/runs-that-look-the-same-clients.md), but on its own machine a node sees the socket shrink bit by bit.

**Fix.** An app that is at work on its socket is sent nothing until that is empty. The node then knows its pace. If what waits would take it over 2 s, and is no less than what it has just read, the watch ends with `STALE`.

**Options that lost,** on paper. Ending the watch once the oldest unread byte is 2 s old puts the error behind up to 5 s of old values. Without the second condition, an app that needs 10 s for its first values would be ended after every new start, though it can keep up.

**Tests.** `watches/slow-reader-of-many-keys-is-never-told`, which held three times of three, and `TestAWatchEndsOnlyIfItsAppCannotCatchUp`.

**Cost.** Such an app must watch again, or read faster. A long backlog costs four system calls for each 64 KiB.

**Left.** A burst that is sent before the app has shown its pace, or while it is catching up, can still age in its socket. That was [fixed later](burst-aged-in-a-slow-readers-socket.md).
