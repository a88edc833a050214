# Chaos seeds that failed only the checker

**Problem.** With the strict checker, about one seed in a thousand failed it while the simulator's exact oracle saw nothing. Each was read in its log and
judged against the rule of `docs/internals/checker.md`. Seeds shift with the product, so the numbers are only labels.

## Faults of the product

| Seed | What happened | Fix | Options left |
|---|---|---|---|
| 725 | Host and standby froze. The next host was behind a full link, and waited 79 ms for reports. It opened with its own 93 records while both other keepers had 992, and ordered increments without them. | A caller with no sealer waits the long wait (1 s) for a silent keeper, and the brief one only for caches. | Waiting without limit would let one full link stop an island's writes. Asking the standby alone covers one keeper. |
| 5814 | The host froze, and its standby held the last records behind a full link. The standby died, and 1.4 s later the old host came back from what was by then a real split. Its records were exempted, so a read missed a write 4.2 s old. | The barrier exempts no record that it has named and not waived. | The checker could have let the standby's death end "has had it all along". But then a short absence would make a read older. |
| 22826 | A link was swapped for one with a 600 ms round trip just as standings changed. The host answered one caller and its standby called too. Each gave the other 700 ms, word took 840 ms, and two hosts saved writes for a second. | A partner that is still heard gets the long wait (1 s) in place of a wait of its own (400 ms). | No limit passed the simulator's tests and 3,000 seeds, but an election test requires that one leader's report will do. A still longer delay can therefore fork an island. |

## Every loosening of the checker

| Seed | Loosening | Why the rule allows it | Test |
|---|---|---|---|
| 714 | A node that starts or wakes after a heal, but before the sides have found each other, takes its island's word that the split is real. Before, it had to return ahead of the heal. | No node can know of a heal before word of it arrives. | "and has yet to hear of the heal" |
