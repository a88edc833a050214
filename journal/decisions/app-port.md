# The app port: one goroutine a connection, and writes that pass reads

## Waiting for three things at once
A connection waits for input, for its writes' outcomes and for a timeout. The usual answer is a reader and a replier goroutine with a lock
between them. I built one goroutine instead: it blocks in the socket's read, and an outcome wakes it by setting a read deadline in the past.
Replies go out with a non-blocking write; a second goroutine exists only while a slow client has a remainder. I did not build the
two-goroutine version, so there is no figure for it. A GET allocates nothing, and a test holds it to that.

Measured on the shared 32-core machine at a load average of about 27, with `redis-benchmark -r 500000 -d 64 -c 64 --threads 8`, two runs each,
alternating. Atoll is one node of three on loopback; Valkey 9.1.0 has its defaults, so one thread against Atoll's eight.

| GET/s | Valkey | Atoll |
|---|---|---|
| 32 deep | 937,000; 996,000 | 2,277,000; 2,653,000 |
| Unpipelined | 84,000; 76,000 | 133,000; 199,000 |

Saved SETs through a node that is neither host nor standby, 256 connections: 28,500/s unpipelined, and 139,000/s and 133,000/s at 32 deep.
In the last run the host's loop used 70% of a core, and the app port's goroutines 16% of one.

## Mixed pipelines
A read must see earlier writes and no later ones. Three ways, chosen by reasoning and not by measurement:
1. Every write waits for every earlier read. `W R W R …` then costs a round trip for each write.
2. Reads of other keys run early. Then a pipelined `SET lock NX; GET data` could read data from before the lock.
3. Reads keep their order, and a write starts early unless a waiting read names one of its keys. Chosen.

## A deadline from arrival, behind a full queue
With a bounded queue, commands wait unread in the socket, and each queueful was held for a whole new timeout. First fix: keep the old arrival
time until a read comes back short. A test of 20,000 commands against a stalled backend took 2.9 s with a 1 s timeout. Second fix: keep it until
reads have waited 100 ms in all. That refused a client's immediate retry. Now it starts only if input is really waiting, and ends when a read
drains the socket at a command's end, or after the 100 ms.

## MULTI
Answering OK and failing each queued command, as Redis does for a bad transaction, would hide that MULTI is unsupported. An error alone would
let the pipelined writes through. So MULTI gets an error, and so do writes until EXEC or DISCARD.

## Reads on a cache
An answer has no versions, so the port cannot sort two answers for one key. It could trust the cache to be monotonic in the order of completion,
and read again after an overtaking. Instead a key is in one fetch at a time, which relies only on one read following another. It costs a repeated key
one more round trip to the keeper; I did not measure that. A refusal is retried command by command without reading its text, unless the node is alone
or lacks the token.

The backstop has its own timer, which is set only when no earlier one is pending, because a read deadline would have to be set again for every write.
