# A first read wishes for its proof

**Problem.** A new connection's first read waits until its node has all that was saved before it came. The host made a proof every 100 ms, so a client that connects for each read got ten a second.

| Option | Why not |
|---|---|
| More regular proofs | Each costs every node about 50 µs, so 400 nodes would pay for one client |
| Ask the host outside the proofs | A second way to judge freshness, without the barrier's rules for silent members and splits |
| **A wish up the tree, and an extra proof down its path** | Chosen |

An extra proof is a proof like any other. It keeps the last regular one's serial, since elections and thin links count those, and regular proofs are the same bytes as before.
A parent restates a proof on its child's clock with an error on the early side, which would miss the very moment that was wished for. But a proof as of a wish's coming is also as of its sending, so that reading is used.

Each node has one wish on its way. That bounds the cost with no timer, and a lost wish needs no resend, since the next regular proof meets it. A link that spares its path carries none.

## Figures

One client that connects for each of 60 reads, on five nodes over loopback, on a busy machine. The p50 in ms, of three runs in turn:

| | Before | After |
|---|---|---|
| The host | 99.8, 100.0, 99.9 | 0.30, 0.62, 0.46 |
| A keeper | 99.8, 99.9, 100.0 | 0.45, 0.54, 3.9 |
| A cache | 99.8, 99.8, 99.9 | 0.70, 1.8, 0.44 |

The cache's means were 13, 7 and 0.7 ms. In a later run of 400 reads, the slow ones came in a row of 28, at 16 to 34 ms. That fits a node that has tried a [beat](beats.md), and then found that it has a lone client. One took 104 ms. On a machine so crowded that the nodes ran on a beat, the p50 was 2 to 16 ms.
A cache also needs a round trip to its keeper, to learn that it has what the proof names.

## What it costs

Eight such clients beside a load of writes made 3,600 connections a second, and making proofs took 2.4% of the host. But every proof left an entry in the barrier for 2 s, and looked through them all.
So past 64 entries, records that are named within 10 ms share the earlier date.
