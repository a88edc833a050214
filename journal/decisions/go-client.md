# The Go client

## The wire: redigo
go-redis was already a dependency, but its only blocking read of unasked replies is `PubSub`, which cannot send `ATOLL.WATCH`. Its pool
would also mix sessions, and a node never forgets what a connection has seen. redigo has no dependencies and gives a bare connection with
`Send` and `Receive`. The manual's Go program builds to 7.3 MB; one that only pings with go-redis builds to 11.5 MB.

## A session whose node dies
| Option | Why not |
|---|---|
| Ask for the token when moving | A dead node cannot be asked. |
| Ask now and then | What was seen since can go back. |
| Keep each connection's token as opaque text | With n callers, each request brings up to n tokens, and `Token()` has no single string to give. |
| **End every pipeline with `ATOLL.SESSION`, show nothing without it, and join tokens in the client** | Chosen. It ties the client to the token's format. |

Against go-redis on a shared machine, a lone `Get` took 34 µs against 33 with 1,000 keys, and 32 callers made 88,000 a second against 98,000
with 2 million keys. In that larger run a lone `Get` on a keeper took 98 µs against 35, and on a cache 304 against 469; neither gap was explained.

A watch holds its events until a token covers them, at most 29,000 of them in a start of a million keys. So the next node has all that was
shown, and a key that it leaves out is a delete.

## Retries
| Option | Why not |
|---|---|
| Resend the same `ATOLL.ONCE` to any node | Another island runs it again. The test of this fails when the client does so. |
| Resend if the new node names the old node's host or standby | The old node may have changed islands since it last said. Not tried. |
| Resend a plain `SET` blindly | A frozen node wakes, and runs the first copy on top of the session's next write. |
| Only ever ask `ATOLL.OUTCOME` | The first design. With a cache's keeper killed, all 8 callers on its two caches were still in doubt after 40 s: "not saved" needs every node. |
| **Resend on the connection that said `UNCERTAIN`, and ask anywhere else** | Chosen. The same test takes under 5 s, with nothing in doubt. |

An island keeps about 900,000 IDs for 10 minutes, far below the peak of 30,000 writes a second, so a plain `Set` has none by default.
When IDs run out, the client drops them rather than stop: 1.6 million pipelined increments all counted, at 69,000 to 123,000 a second.

Two tests had wrong premises at first. One took a cut-off answer for a saved write, where a new host had refused it. The other waited for
"not saved" while a node was down. The nodes were right both times.

Five planted bugs each fail a test: showing a reply without its token, not bringing the token to a pooled connection, resending to another
island, a watch that learns no token, and trusting a rested connection.

## The test bench's own RESP code
`bench/peers` matches fixed text, and `internal/drill/load` parses buffers for its own poller. Encoding a `GET` and checking its reply, with no
socket, took 55 ns with the first, 102 ns with the second and 330 ns with redigo. Sharing would slow the peer benchmark's generator to save
about 20 lines, so only its `INFO` now uses the library.
