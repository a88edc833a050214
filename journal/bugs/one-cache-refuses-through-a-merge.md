# One cache refused reads through a merge

**Problem.** At `1b760035`, two of three runs of `tidewater` had a write wait 10 s at the last heal, with only 23 and 8 breaches. Both had promoted a cache to keeper.

**Status.** Four ways to such a wait were found in the simulator, and mended. **None is proven to be the one in the real runs,** but with all four, `tidewater` then passed three runs of three on a quiet machine, two of them with a promotion. Three of the four runs before had shown the fault.

**How I knew where to look.** The checker counts no `GET`, and a node makes three compare-and-sets a second. So that many breaches are one node refusing reads. A drill's client gives up after 10 s, which explains the length.
The last heal joins three islands, so two epochs open within 0.2 s. In real runs up to 3 of a site's 46 nodes missed the first. Keepers then take 20 s to import, and a node that owes any of those records refuses the changed keys for that long.
The simulator's imports are instant unless processors are charged, which hid all this.

## The four

| Fault | Found in | Fix |
|---|---|---|
| A node missed its own host's brief epoch, and followed the other side's old one, which lists the epoch from before the split as a parent. All that side's records fell due | 1 of 41 heals of 24 nodes, with 4 s added to each job on a parcel | Only an epoch that has sealed the node's own counts as its successor while a rival is in view |
| A spare keeper ended its merge first and dropped its copy, since the host and standby, at another site, had it all. Its site's keepers did not | 1 of the same 41 | It keeps the copy while its next keeper is merging |
| A cache went from a keeper that had merged to one that had not | Reading the code. A script then had no read for 6 s | It prefers one that has merged, if its last had |
| A side's keepers fetched the other side's last few records before they reported. A node that follows the merge's epoch exempts those. The list of ancestors did not, so a leaf that missed that epoch owed them | 1 of about 36 heals of 162 nodes, with imports of 15 s | `Opening.Foreign` counts the end of a foreign log as foreign, if the other island has it too |

All but the second have a test that fails without the fix. The second's script passes without it too, probably because its restarted keeper makes the spare wait anyway. The fourth's test is of `Foreign` alone: the fix changes the course of the seed that showed it.

For the fourth I rejected two options. Trusting the keeper's barrier would weaken a cache's own guarantee. Bounding the records by `TakenOver` misses those that the host began without.

## Real runs

400 processes on 32 cores. The last column is how long the machine's processors waited for their host's.

| Code | Scenario | Longest wait at the last split; heal, s | Result | Waited, s |
|---|---|---|---|---|
| `1b760035` | Kill, start, swap, split, heal | 4.56; 3.57 | No wait over 5 s | 276 |
| `4564cd3a` | The same, with a promotion | 4.93; 3.62 | No wait over 5 s | 7 |
| `1b760035` | The spare copy due to go in the merge | 4.07; 3.37 | Passed | 44 |
| Three fixes | The same | 4.02; 1.79 | Passed | 6 |
| Three fixes | `tidewater` | 4.04; **8.81** | **13 breaches** | 6 |
| Three fixes, logging refusals | `tidewater`, twice, stopped 9 s after the last heal | Not checked | No node refused reads in more than two of those seconds | 453, 811 |
| Four fixes, logging refusals | `tidewater` | 4.81; **13.86** | **62,210 breaches** | 336 |

The last run waited 5.94 s at its first split, before any merge, so I take it for an overloaded machine. That is an inference.

## Wrong guesses

- **The promotion.** The run with 13 breaches counted only 36 keepers, and its slowest writes were at a leaf of another site. A cache takes a keeper's place after 20 s, and `tidewater`'s host is away for 15 s and the time to open its folder. So a promotion is by design, and probably only marks a slow run. I left that rule.
- **A stale advert at a leaf.** About 200 heals with starved leaves and instant imports showed nothing.
- The two late changes to held writes were suspected. I did not test without them, since it is reads that were refused.

## Left

- In the run with 13 breaches, the slowest write was due 2.3 s after the heal. The fourth fault would begin at the heal itself, so there may be a fifth.
- A keeper that stalls for 1.5 s at a time in a merge was seen to refuse the changed keys afterwards, with waits of 5.0 and 8.9 s. Those were not mended.
- The wait when `base` leaves reached 4.93 s on a quiet machine, in `camp`, whose retries were refused a second time.
