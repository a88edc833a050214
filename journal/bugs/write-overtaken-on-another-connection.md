# A write was overtaken by the app's next, on another connection

An app sends `SET k old`, and without waiting sends `SET k new` on a second connection. Each connection had its own goroutine, so `old` could come last.
With ioredis's `disconnect()` that was about 1 in 2,000. A Go client shows it within a few tries (`server/line_test.go`).

[One poller](../decisions/one-poller.md) now sees input in order of arrival. A write waits for the earlier input of its machine's other connections, for 200 ms at most. This replaces the separate epoll set for closed connections.

That left a second way. A write that follows a silence and a rival waits a moment for a close that may be behind it, and the next passed it every time. Later writes of its keys now wait behind it (`server/parked.go`).

## What no order of arrival can tell

- **The kernel holds a packet back while another thread is in a call on its socket.** The first test failed once, with several threads, and then passed 270 runs of 3,000 pairs. I could not trace that failure. A thread that calls on the socket without pause gives 120 in 30,000, so this is the likely cause. The test now waits for the node's last call to end.
- **A socket has one place for all its unread input.** So a write behind other unread commands counts as having come with the first of them. It still waits for connections that have closed.
- A connection that has not been accepted has no place, and a write that waits for its own pipeline's reads has left its place.

`TestOpenAWriteBehindALongPipelineIsOvertakenOnAnotherConnection` scripts that. To close it, each write would wait for all earlier input of its machine, so one import would hold up every other app there. That was not built.

## A second look: search the unread input

The idea was to have a write wait only if its key is in the unread input of its machine's other connections. That needs the first write to have arrived, so this was measured first. A Python client sent the open test's bytes to Valkey on loopback, 100 times for each length, on two cores.

| Reads ahead of the first write | It came last | Its end was still in the sender's socket once the second was sent |
|---|---|---|
| 100 | 12 | 0 |
| 2,000 | 80 | 0 |
| 20,000 | 99 | 99 |

So Valkey gives the same order, and at the test's length there was nothing to find yet. The search would only move the limit, at a cost to every write beside an import. It was not built, and the test stays open.
