# A slow client of `ATOLL.WATCH` was sent old values (fixed in the node)

**Found by** a model-run tester of clients, [in the Go client](go-slow-watch.md).

**Cause.** Up to 4 MiB of values waited in the node, and megabytes more in its kernel. They were sent however old, also ahead of a `STALE`.

**Fix.** A new value takes the place of its key's unread one (`internal/watch/refresh.go`), also while the watcher is behind. A watch that ends drops what is unread. The kernel is given only 64 KiB ahead of the client's window.

**Test.** `TestASlowWatcherIsGivenNoValueThatHasBeenReplaced`.

**Cost.** A watcher that is briefly busy skips more values. One with unread values keeps an index of them.

**Cannot be fixed in the node.** What the client's kernel has received is out of its reach. A client that reads at once and one that leaves 100 KiB unread send it the same packets, and any warning would queue behind those values.

**Rejected.** Ending a watch whose queue is 2 s old. A slow client of a large prefix would never reach `synced`.
