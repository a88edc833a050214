# Long pipelines and old clients

## MULTI
go-redis up to 9.22 stops reading at an error to `MULTI`, and puts the connection back in its pool with the other replies unread.
`MULTI` now gets `OK`. Commands inside get errors and not `QUEUED`: both keep clients in step, and an error tells a person at once.
I read the other replies against go-redis 8.11, 9.1 and 9.24 for the same fault. Unknown commands, a refused `SUBSCRIBE` and oversized
commands each give one error in turn, as Redis does. `ATOLL.WATCH` has no first reply, but no stock client sends it unasked.

## The word that invites a resend
go-redis 9 resends a whole pipeline if its first reply starts with `TRYAGAIN `. Version 9.1 does not name itself, so the old guard missed it.

| Option | Why not |
|---|---|
| `TRYAGAIN:` for every client | Atoll's own Go client, the audit and redis-py all take the first word for the code. |
| Never say `TRYAGAIN ` | go-redis would no longer wait out an election. |
| Reword refusals at every position | No client resends on those, and the Go client needs their reasons. |
| **The word alone, for a first reply, unless surely nothing follows** | Chosen. One reply loses its reason. |

An empty socket does not prove that a pipeline has ended: a client's buffer can fill exactly at a command's end. Parts are never under 512 bytes,
so less is whole. A longer pipeline with several writes always gets the bare word. A single large write waits for 250 ms of silence instead,
because the Go client needs to read `no keeper`. A proxy that cuts a pipeline smaller, and stalls, could still fool this.

## Pipelines that outlast a timeout
A command's time ran from when it was read, and the node read 4,096 a round trip. Over 600 ms, 50,000 increments ended as 86,254 to 135,135.

My first idea was to tell a stream from a pipeline by whether the client reads. That fails: 50,000 increments fit in the kernel's buffers,
so go-redis has finished writing and is reading, exactly like `redis-cli --pipe`. One needs refusals, and the other must get none.

| Option | Why not |
|---|---|
| A deadline for all input | `redis-cli --pipe` loses all but its first 2.4 s. |
| A deadline only after `HELLO` | go-redis 8 sends no handshake. |
| Recognise the resend by its bytes | The client still ends with a timeout, and does not know what was saved. |
| Spill input to disk to find its end | A stream may have none. |
| **A deadline, unless the input shows that it is safe to slow** | Chosen. A wrong guess gives refusals, and not a double count. |

Three signs show that: the end mark of `redis-cli --pipe`; only writes that are harmless to repeat; and more input after the client began
to read than its kernel could have held. Each covers a case that the others miss: a small file of increments, a large file of large values,
and a large file of increments.

Reading ahead replaced the rule that made arrival times stand still after a failure. It went wrong twice. It also read ahead of an
oversized command that was only being skipped, which grew a node by 34 MiB, and a fault test caught that. And taking every read error for
a client's leaving reset TLS clients at a stop.

On three busy cores, with the emulator, the nodes and the client sharing them:

| Pipeline of `INCR` | Saved | Counted twice |
|---|---|---|
| 50,000 over 600 ms, keeper, first two on a new link | 17,488 to 40,208; up to 12,220 more uncertain | None |
| The same, later | All, in 1.6 to 2.2 s | None |
| The same, cache | 8,192 | None |
| 500,000 over 30 ms, keeper | All in 7 runs of 8, in 1.7 to 2.1 s; 325,760 in the other | None |
| The same, cache | 135,345 | None |
| 5 million over 30 ms | 203,853 to 440,870 | None |
| 10 million over 30 ms | About 141,000 | In one run of two, when sending took the client over 3 s |

A cache saves fewer because each of its writes is a request, and a keeper sends 4,096 requests a round trip.

## A client that has left
A closed connection and one that is closed only for sending look the same until a reply is sent. So after either, no further write starts until
a reply has been acknowledged. If there is no reply to send, one write starts, and its reply is the test.
