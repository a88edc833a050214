# Why a heal's writes wait

**Problem.** `tidewater`'s heals waited 3.4 to 6.8 s on a full machine, against 0.5 s in the simulator with processors to spare. A second into the heal, long before any import, the median write waited 1.1 s.

## Where the time went

A traced build timed one request in 64 and one record in 1,024 at each stage, on 36 keepers and 60 caches with all of `tidewater`'s writes, on 18 cores. Other tenants took about a quarter of those. Medians in ms, of one run:

| | Before the heal | 1 s after | 3 s after | 8 s after |
|---|---|---|---|---|
| Keeper to host | 14 | 90 | 71 | 75 |
| In the host's inbox, or set aside | 2 | 319 | 298 | 134 |
| From its ordering to its answer | 38 | 646 | 794 | 893 |
| Of that: the standby's round | 13 | 207 | 292 | 250 |
| The host's pass | 1 | 61 | about 60 | about 60 |

The host's loop got 0.38 of a core, and was never idle. Only 400 to 900 writes a second asked for a key's state, once the list of keys had come after 0.5 s.
**Most of the wait was after the ordering.** Up to 900 KB of the feed stood at senders whose links were a third full, on LANs too.

## A link multiplied the length of a pass

`busy_test.go` puts two such loops on an idle radio of 60 Mbit/s, with 2% loss and a feed of 16. The floor for a hop is a pass and a half, and the path. Median wait in ms, four to six seeds each:

| Mean pass, ms | Floor | Before | Window and burst | Also repairs |
|---|---|---|---|---|
| 6 | 14 | 17 | 17 | 17 to 20 |
| 24 | 41 | 55 | 49 | 53 |
| 24, on a LAN | 38 | not run | 145 | 40 |
| 48 | 77 | 140 to 270 | 160 to 260 | 96 |
| 96 | 150 | **1,000 to 3,700, and growing** | 430 to 530 | 180 |
| 180 | 275 | **5,000 and more** | 1,000 | 350 |

The last column had a round trip of 16 ms, and the others 10.

- **The window** allowed for 100 ms in this node, and nothing for the peer's socket. An ack takes three passes. Nor was it updated once a pass had been 100 ms late.
- **The pace** saved 5 ms of its rate, so a pass's batches left in the next pass.
- **Repairs stopped** once 20 ms of data waited, which one long pass always makes. Nearly every burst then lost a packet, and waited three passes for it.

So lateness fed on itself: a slow loop's link fell under the feed's rate, looked thin, and [its site left the feed](../bugs/site-stayed-off-the-feed.md).

## What that uncovered

The slow links had been flow control by accident. In `TestAnOverloadOfProcessorsEndsWithItsCause`, with apps that try for 10 s, the host now ran further ahead of its answers. Means of five or six seeds, whose results differ by a factor of two or three:

| Each on top of the last | Saved a second, of 3,200 | Uncertain for each |
|---|---|---|
| Before | 3,210 | 0.19 |
| Links, and imports at once (an earlier base, with 3,000 and 0.23 before) | 2,650 | 0.45 |
| The host orders one batch a pass while its standby's round is over 100 ms | 3,180 | 0.29 |
| A keeper's window counts the writes that wait at the host (five seeds) | 3,270 | 0.22 |
| Their waits count in what is too late to send, also in the next epoch | 3,420 | 0.15 |
| A later base, where a keeper keeps its rate through a change of host (four seeds) | 3,450 | 0.20 |
| That rate is divided among the islands that merge, and the window holds once queues take a quarter of its span (five seeds, all from 0.07 to 0.10) | 3,550 | 0.09 |

There 150 to 250 questions a second held up 1,200 to 2,400 writes behind them, for 0.3 to 0.7 s. The window had taken all those for answered. And a new epoch got 8,000 writes in its first second, which was 2.5 s of its host's work. The last row's two changes were not run apart.

## What failed

- **No repairs for long passes** gave 3,140 and 0.26 in the second row, so they do cost a saturated host. I kept them for the wait, which they cut to a third.
- **A window of half a life in a merge** added nothing: 3,310 and 0.16.
- **Stopping the host while a proposal is 200 ms old** did as well as one batch a pass, but would add that wait to every write behind a slow disk.
- **Taking no overflow for a full path while the delay falls.** After a router's stall of 300 ms, a link still takes its path for half of what it is.
