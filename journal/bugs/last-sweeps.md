# Sweeps in the last round of fixes

Unused seeds of `TestChaos`. A seed replays only on its commit. No run lost a write.

| First seed | Commit | Seeds | Wrong answers and worse | Waits over 5 s, with no bad link | On a bad link |
|---|---|---|---|---|---|
| 310000001 | `b2cd8be` | 2,000 | | 310000224 | 11 |
| 310100001 | `65bb019` | 2,000 | 310100810, 310101770 | | 8 |
| 310200001 | `53f59b5` | 2,000 | | 310200278 | 13 |
| 310300001 | `849a362` | 2,000 | | | 8 |
| 310400001 | `8e76c6b` | 2,000 | | 310400312, 310400490, 310400619 | 10 |
| 310500001 | `8e76c6b` | 2,000 | 310500654, the checker's own | 310500846 | 10 |
| 310600001 | `d33ad9c` | 2,000 | | | 9 |
| 310700001 | `aaa3861` | 2,000 | | 310700740, 310701148, 310701362, 310701373 | 7 |
| 310800001 | `b51abb9` | 2,000 | | | 11 |
| 310900001 | `38f56a7` | 2,000 | | 310900069, 310901997 | 11 |
| 311000001 | `b25d138` | 2,000 | 311000327 | | 7 |
| 311100001 | `3548f37` | 2,000 | | | 10 |
| 311200001 | `8c9ef19` | 2,000 | | | 6 |
| 311300001 | `b2c4897` | 2,000 | 311301725; 311301854 did not converge | 311301087 | 9 |
| 311400001 | `901a88e` | 2,000 | | 311401936 | 3 |
| 311500001 | `ad94304` | 2,000 | | | 7 |
| 311600001 | `0683b6e` | 2,000 | | | 11 |
| 320000001 | A draft of the new parting | 600 | | | 4 |
| 360000001 | `fe0f12d` | 400 | | | 1 |
| 390000001 | A draft of the check of the gate | 300 | 390000141 | | Not counted |

Only the batch at `fe0f12d` has all the fixes below. At `d054907`, 300 storms with retries (from 340000001) and 250 with bad disks (from 350000001) passed.

## Wrong answers

| Seed | Cause | See |
|---|---|---|
| 210000085, from the [sweeps before](sweeps-during-the-fixes.md) | A parting from one dead node of its own site counted for all the island's links | [The new parting](../decisions/parting-as-a-last-resort.md) |
| 210600815, likewise | The hold-down began anew with each epoch of the small side | The same |
| 310101770 | Sound links stayed shut when the only open one died | The same |
| 310100810 | An increment did not ask for records that were due at its keeper | [Increments](increment-in-a-merge.md) |
| 390000141 | A long path made a due record the other side's | [Its entry](long-path-hid-a-due-record.md) |
| 311000327 | A short break's write came with a node from a real split | [Its entry](short-break-rode-with-a-restart.md) |
| 311301725 | A parting closed the way round | [Its entry](parting-closed-the-way-round.md) |

The first three have unit tests and no script, and their seeds were not replayed with the fix. A script for the first froze both leaders twice and then cut a site off for 0.9 s.
The sites stayed apart for over a second more in 10 seeds of 10 before the new parting, and in 5 with a draft of it, though the judge found nothing wrong there.

## Open

**311301854 did not converge.** A parcel of 11 chunks moved 4 in 26 s over 1 Mbit/s with 5% loss, and was not through 30 s after the writes had stopped. The cause is not traced.

| Wait | Seeds |
|---|---|
| All three hubs of a site of 36 to 40 nodes crash and restart, on a shared 100 Mbit/s | 310400490, 310701362, 310901997 |
| A path flaps, and a side goes 5.1 to 7.1 s with no read or no write. Not traced | 310000224, 310400619, 310900069, 311401936 |
| Keepers restart one after another, and each begins the wait for a split anew | 310200278 |
| An answer that lay in a paused node's socket passed for a long path, and a stuck handshake held the election for 10 s | 310500846, before the last changes to the search |
| A link regains its rate slowly after heavy loss | 310700740 |
| Overlapping faults; not traced | 310400312, 310701148, 310701373, 311301087 |

In the first kind each leaf links to about 18 others. Adverts on all those links fill the network, and resends keep it full for 4 s. A script of just that waited over 5 s in 4 seeds of 12.

| Tried | Median | Over 5 s |
|---|---|---|
| Nothing | 4.3 s | 4 |
| Only offers on unwanted links, where the top node has a link too | 3.8 s | 2 |
| Only offers on them, once a node has over three | 4.2 s | 2 |
| Put off more such links, once it has three | 4.3 s | 1 |
| The last two together | 2.8 s | 1 |

None is kept. The last helps, but does not end the misses, and it slows the search that prevents a second host. It was not drilled at full size.

## Later batches

2,000 seeds each, from 311700001 at `9456029`, 311800001 at `1ffd228` and 311900001 at `97ce099`. None failed; 13, 7 and 16 had a long wait on a bad link. A fourth batch was stopped, and is not counted.
