# Two kinds of first read missed the client's own write

**Found by** a model-run tester of clients. Both skipped [the wait of a new connection](reconnect-missed-own-write.md), 10 times of 10, with no fault.

| Case in `cases/` | Cause | Fix |
|---|---|---|
| `sessions/first-watch-misses-own-write` | Only commands of the kind `read` waited, and a watch is a barrier | `ATOLL.WATCH` waits too, and so does the HTTP watch |
| `sessions/go-first-reads-miss-own-write` | Any token spared the wait. A new Go client hands one connection's empty token to its others | Only a token that has seen something does |

**Test.** `TestAFirstWatchWaitsToCatchUpAndSoDoesAReadWithATokenThatHasSeenNothing`.

**Cost.** Those reads now take up to 100 ms and a round trip to the host, like other first reads.
