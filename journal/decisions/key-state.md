# A key's state

## The problem
Merges must be joins (any order, any number of times), increments must add up across islands, a recount must
send the total that it never saw to the history, and no loser may vanish. And the feed has room for about 70 bytes a write.

## The choice
A multi-value register whose siblings are snapshots: a base plus per-origin tallies. Join knows nothing of counters or
winners; reading does. An origin sees its own writes, so it has at most one sibling, and per origin the states form a chain.
The laws then need no argument about counters at all.

Rejected on paper, not built:
- A join that picks the winner and adds tallies. It has to remember losing bases anyway, or a third island's
  increments on one have nowhere to go.
- Sending increments as commands. They need exactly-once delivery in order, which a half-finished merge does not give.

## Details that took thought
- **Stamps.** The first plan gave each new base a stamp above all that it replaces. A key with 5,000 writes in one millisecond
  would then run 5 s ahead, and the busier island would beat the later one. Now the stamp steps only when the dot does not
  already order the two bases. `TestABusyKeyDoesNotOutrunTheClock` holds this.
- **128-bit sums.** Not only merged totals overflow. From a base of -2^63, two legal increments of 2^63-1 overflow one origin's
  own tally. The second word costs one byte.
- **One loser, two archiving records.** Either dot is enough for Export: whoever holds that record holds the entry. The store keeps the
  least, so equal frontiers give equal entries, and the fingerprint leaves it out.
- **History before states** in an export, so a loser is never out of sight during an import. The price is that history can
  arrive before the write that beat it; Conflicts leaves out what does not rank below the present winner.

## Bytes on the wire
`BenchmarkParseBatch`: 12-byte key, 35-byte value, one answer for each write, 60 requesters.

| Writes in the batch | Earlier origins of the key | Bytes a write |
|---|---|---|
| 1 | 0 | 92 |
| 30 | 0 | 71.7 |
| 300 | 0 | 64.7 |
| 30 | 3 | 84.5 |
| 30 | 20 | 157 |

The last row is the open problem: a hot key gathers an origin at every host change, and each record carries them all.
Leaving out the context that the receiver holds would fix it, but a record would no longer apply in any order. Not done.

## How it is checked
Random histories of up to 64 commands on 2 to 4 islands are compared with a naive model that keeps explicit sets of
writes and big integers. 5,000 histories for each property passed; the suite runs a fixed 400. Each decoder was fuzzed for 25 s
(0.8 to 2 million inputs) with no failure.

I planted 13 bugs in record and store, one at a time. The tests caught 11. One survivor (State returning memory of the arena)
got a test. The other drops the sibling check in Covers, which changes nothing for states that hosts can make: a context that covers
another has seen all its replacements. The check stays so that Covers agrees with Join on any state that decodes.
