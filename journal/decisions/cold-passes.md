# Cold passes: what is left to cut on a full machine

Making huge pages in this way [froze nodes](../bugs/huge-pages-froze-a-node.md), so a node now gets them [only as it starts](huge-pages-at-the-start.md).

**Problem.** `tidewater` took 10.7 cores on its caches and 10.1 on its keepers, against goals of 7 and 6. **Both goals are still missed.** Nothing here was run at full size.

## How it was measured

One site of 3 keepers and 30 caches ran on six cores of a busy machine, at `tidewater`'s rates for each node. Two keepers of another site took the rest of the 30,000 writes a second. The host had a third site, which then left.
Two runs differ by a fifth. So the variants ran *in one run*, on six caches each, and the figures are from the kernel's `schedstat`. Two equal groups agreed within 1% in calm. In a split's six seconds they can differ by 5%.

**Use one program file for all the variants.** At first each had its own. The caches that shared a file with the keepers were 17% cheaper, since their code stayed in the processors' caches. That hid a real gain.

## What the profiles showed

They are flat, and about as flat as before collections, credit, scripts and the rest. No part's share has grown by more than 2 points on a cache. On a keeper, applying batches went from 22 to 24%.
The older build's totals were 16 to 19% lower in two pairs of runs for caches, and in one of two for keepers. That is what runs differ by, so an even rise is not ruled out.
A cache's six seconds of a split cost about what six calm ones do. A pass takes some 230 µs, and much of that falls on the first touch of each function and structure.

## Each change by itself

A cache's milliseconds a second in calm, beside the unchanged caches of the same run:

| Change | Without | With | Kept |
|---|---|---|---|
| Code and constants in huge pages; three runs | 27.8; 28.6; 24.8 | 26.9; 27.5; 24.4 | Yes |
| The code alone | 28.6 | 28.0 | |
| The code and the whole heap, once, for 4 MiB more | 28.6 | 25.6 | |
| **Code, constants, and the heap's pages that are half in use** | 24.8 | 23.2 | Yes |
| The same, from an eighth in use, for 5 MiB more than that | 24.8 | 22.9 | |
| A few keys in flight are compared, not listed; no look at `/proc` for limits that are not set. They were at most 1.2 and 0.4% of a profile, and were not measured apart | 30.1 | 29.9 | Yes, though that is within the noise |
| A beat of 12 ms, not 8 | 27.8 | 25.2 | No: reads are already over their goal |
| No write to the log of increments, as a bound | about 38.3 | 36.9 | No: it guards against a kill |
| No long timers on connections, as a bound | about 38.3 | 37.7 | No: too little for a timer wheel |
| `SCHED_BATCH`, or a timer slack of 2 ms, for Go's monitor thread | no fair control | 38.2; 38.4 | No: neither cut the context switches |

The two bounds are set beside the last row, since that run's control had the keepers' file.

A huge page costs 0.5 ms to make, or about 7 ms if the machine has not used that memory lately. So `node/pages.go` asks in a few rounds, and only while the loop is on a beat.
An [earlier trial](starved-nodes.md) of huge pages, with polling, cost caches 18% more. That cost of making them may be why.

## Keepers: no gain

Nine keepers with 2 million keys took 160 to 175 ms a second. With their heaps in huge pages they took 161 to 168, after 173 to 189 in the first 20 s.
One spent a second on 249 such pages, and had only 8 to 17 at any look, since Go gives back parts of them. The store would have to leave Go's heap first. The run could not show what the code's pages gain, since the control had them too.

A keeper that serves caches spends 21% on applying, 12% on its log and other jobs, 11% in UDP calls, 7% on its caches' jobs, and 8% in Go's scheduler and monitor.

## Caches on cores of their own

One run moved all 30 caches to two of the six cores, and everything else to the other four, twice for 9 s. Caches went from 25.0 and 26.0 ms a second to 22.4 and 22.1. The host went from 355 and 393 to 336 and 350.
That is the drill's placement, and no gain of the product. A fixed share could also starve one kind of node in a merge. The drill is unchanged.

## A wrong lead

Roll calls for freeing deleted keys kept each leaf at 16 whole passes a second. But a mesh of 400 calls a fifth as often as this one of 36, so I left them.
