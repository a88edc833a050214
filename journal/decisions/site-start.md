# A site that starts after a power cut

**Problem.** On twelve real machines under `tidewater`'s load, the host's site lost power and started again: 46 nodes on 8 cores.
Six writes waited 5.3 to 6.3 s, 10 to 16 s after the start. The logs showed three things.

- Its keepers took 9.4 to 11.5 s to open their folders. Caches took 0.1 s, found no better node in their site, and fetched whole copies.
- Their first links led through other caches, some in other sites. Each of those had a child in the feed, so it wanted a copy too.
- The old host had about 500 records that no other site had. Until the new host has them, a restarted keeper serves from its own stale copy.
  Their parcel took 3.8 s to reach the next site. A replay left no marks, so the export decoded every key.

## Three changes

1. **For its first 20 s a node ranks itself among all the known nodes of its site that it has not yet met.** That is the time for which a keeper's place was held already.
   A node with a whole copy keeps it, and a duty still makes a keeper at once. The price: if the keepers are really gone, the site has no copy for 20 s, not 1.
2. **A cache on the way of the feed only passes it on, for 5 s.** It uses the path of a node that is too small for the store, and says that it is a cache, so the tree still avoids it.
3. **A replay marks the store** every 16 frames, as the feed does every second.

### Each by itself

The simulator with processor costs: 12 sites that all reach each other, 46 nodes in the one that starts and 8 in each other, 1,500 writes/s.
The keepers come 5 s after the caches. Three seeds. Its store is small, so it counts copies but hardly charges for them.

| | Needless copies | Longest wait as the keepers return, s | Answers other than saved, then |
|---|---|---|---|
| Before | 4, 3, 4 | 2.7, 2.7, 2.7 | 3, 37, 20 |
| Only 1 | 0, 0, 0 | 0.8, 0.7, 0.6 | 0, 0, 0 |
| Only 2 | 3, 3, 3 | 2.7, 0.6, 2.7 | 22, 0, 7 |
| Both | 0, 0, 0 | 0.6, 2.5, 0.6 | 0, 1, 0 |

All rows but the first have change 3. Here change 2 adds nothing to change 1. It is kept for the detours that a site makes when its keepers really are replaced.
In every row, some write waits 1.8 to 2.6 s just after the caches start. That was not traced.

Change 3, on a folder of 2 million keys and a million logged writes, for the last 500 records; two runs each, on a busy machine:

| | Export, s | List of keys, s | Opening, processor s |
|---|---|---|---|
| Before | 0.47, 0.25 | 0.46, 0.45 | 2.32, 1.79 |
| After | 0.02, 0.04 | 0.04, 0.04 | 2.16, 1.83 |

A strained node paces such work, so in the drill below such a parcel between two keepers took 2.6 and 2.7 s before, and 0.2 s after.

### Together, on processes

`site-restart` cut down to 26 nodes, 2 million keys and 12,000 writes/s, on six cores, in turn. The machine was the limit in all six runs, and all passed.

| At the site that starts | Before | After |
|---|---|---|
| Caches that took in records, and gave them up | 4, 5, 6 | 0, 0, 0 |
| Longest wait of a write, s | 1.79, 1.86, 1.44 | 1.57, 1.30, 1.57 |
| Keepers begin to merge what they missed, s after opening | 4.6, 4.8, 4.2 | 2.1, 4.9, 2.5 |
| Reads refused, in the whole mesh | 1,223, 0, 0 | 0, 0, 0 |

This drill is too small to break the 5 s, so it does not show that the real machines now keep it.

## Tried, or left

- **Starting caches call in rounds by rank,** as they do when their keepers die. Links to other sites fell from 125, 151, 129 to 94, 125, 108.
  Those inside the site went from 476, 490, 498 to 454, 938, 646, and the waits hardly moved. Dropped.
- **Opening is no faster:** 2.0 to 2.4 processor seconds for that folder. Joins are 71% of it, reading 11% and decoding 10%. So a second core could save a fifth,
  and taking cells as they are about a tenth; both are reckoned from the profile. Much more needs a store in shards, or [shorter logs](start-time.md).
- **A strained sender takes up to 4 s over any parcel,** however small. That most likely explains the 4.9 s above.
- **Killing only the three keepers** stops writes for 3.7 s in the simulator, before and after. The site has joined again within about 0.6 s.
  The rest is the loss of host and standby together: the next epoch opens after 2.5 s, and then the backlog drains.
- Change 2 shifts the timing as a mesh forms, and so every seed. Seeds 1 and 2 of one case of `TestALinkOfAThinChainGivesWayToASatellite` then met the known issue
  of a gap before a satellite. Of 30 other seeds, two met it before and one after.

## All on one core

`short-outage/site-restart-waits-over-5s` restarts 24 of 27 nodes that share one core with the emulator and the apps. It waits 22 to 24 s there, and 1.8 to 2.1 s on four cores, in two runs of each.
On one core a keeper takes 10 s to open its folder. The caches meanwhile all link to each other, no process gets more than a few percent of the core, and links time out and are made anew. So this is a want of processors, which those needless links make worse.

With processors to spare, the three keepers of a site of 40 now restart within the promise: 1.1 to 4.6 s over 40 simulated seeds, and 33 more held. Which earlier change did that was not traced. `TestTheKeepersOfALargeSiteRestartTogether` is now a plain test.
