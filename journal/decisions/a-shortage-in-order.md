# A shortage is borne evenly, and oldest first

**Problem.** With [busy counters](busy-counters.md) mended, a merge on too few processors still left writes waiting 14 s, long after the host had room again.

## What kept the backlog alive

[A traced build](a-shortage-in-order.patch) gives a line a second from each node.

- **Credit was shared by keeper,** so a large site bore a shortage that a small one never felt.
- **Retries lost their age.** A keeper sends the oldest first, and knew a retry for 1 s, by its first key. On a busy connection the refusal waits for earlier replies, and the retry for earlier commands. So the same writes lost again and again. [One kind of refusal was never noted](../bugs/a-write-that-its-node-refused-lost-its-age.md).
- **A draining backlog passed for an overload.** After 2 s of writes that a keeper had held to their end, an app's node began to refuse by itself. Those refusals fall on any write, and each prolongs the overload.

## The change

1. The host shares credit by the nodes that a keeper serves (`credit/shares.go`).
2. A retry is known for 2.5 s, and by any of its keys (`order/floors.go`).
3. Writes that a keeper held and refused count as an overload only after three of their lives. Those that ran out on their way, which wastes work, count as soon as before (`credit/intake.go`).

The small copy of [busy counters](busy-counters.md), on 5 cores in place of 7. One run a row. The last five also have other people's work of the same hour.

| | Longest wait at the heal, s | Saved after 5 s | Never saved | Refusals |
|---|---|---|---|---|
| Before | 14.0 | 138,967 | 16,465 | 331,000 |
| Before, with no overload mode at all | 17.0 | | 66,561 | |
| With the oldest age kept; see below | 7.2 | 13 | 1,271 | 24,000 |
| Now | 12.5 | | 4,326 | 70,000 |
| Now, again | 3.1 | | 1,366 | 7,000 |
| Again, with 36 s stolen | 2.5 | 0 | 721 | 7,000 |
| Again, with 100 s stolen | 14.2 | | 25,305 | 249,000 |

These runs vary as much as the builds do, since the copy is at the edge of what 5 shared cores carry. Two more with only busy counters mended, on 6 cores, gave 2.7 and 9.5 s. So a merge still collapses if enough is stolen.

A host that gets 5% of a processor for 6 s, at 9,000 writes a second. About 3 s of waiting cannot be avoided.

| | Longest wait, s | Saved after 5 s |
|---|---|---|
| Before | 7.9 | 10,014 |
| Changes 1 and 2 | 8.0 | 12,442 |
| Those, and an app's node never refuses | 5.8 | 269 |
| All three, with the oldest age kept | 6.6 | 1,829 |

So the first two gain nothing alone, though they even the sites out. I wanted to delete the intake, which is best for a slow host. But with no overload mode, a mesh in which all nodes are short does far worse. No kind of flow control went.

**A mistake that reached main.** At first a key kept the oldest age of any write that had failed on it. New writes of a busy key then passed true retries. That took seed 1 of `TestTheHostLeavesASiteWhoseOnlyLinkIsThin` from 4.82 to 5.06 s, and it is gone. That seed has little slack, since the link is found thin only after 3.4 s.

At twice the load that it carries, the simulator's mesh saves as much as before. If apps retry for 10 s, waits still recover only about 13 s after the load falls.

## At full size

One run a row, and none on the final build. The later builds also have other people's work.

| Seed | Build | Cores stolen | Longest wait, s | Never saved |
|---|---|---|---|---|
| 301 | Before | 7 withheld | 13.4 | 3.7% |
| 302 | Before | 1 to 5 | 14.8 | 3.2% |
| 302 | Busy counters only | 5 to 11 | 14.6 | 10% |
| 302 | Nearly all, with [large sites](large-sites.md) | 4 to 14 | 15.3 | 20% |
| 302 | The same, on another machine | The drill kept up | 3.3 | 0.04% |

In the fourth, the load generator itself ran late. The first two runs of 302 had less room than the last, so not all of its gain need be ours. Seeds 304 to 309 were not run, and 303 with `--types` still collapses.

## Left

- **Why a starved site saves almost nothing.** Its keeper and relays get 0.3 to 0.5 of a core, and answers take about 1 s. The keeper's window follows its own rate of answers, so it falls to its floor while the host's inbox is empty: one sent 84 of 5,744 writes. That is the next thing to mend.
- If a large site holds the host and the standby, its third keeper serves all its caches. In an import it made 3 passes a second, and refused most reads.
- The host's credit swings between its floor and no limit when the host is slow. A keeper that has only just learnt its usual delay can see an overload that is none.
- A pause of the host for 2.1 s can change the host three or four times. The new one may be on the side that still lacks a large parcel.
- I did not see a starved node told that its link is full.
