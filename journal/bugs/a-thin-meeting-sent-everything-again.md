# A meeting over a thin link sent the same bytes by several links

**Found by** `TestThinLinksThatComeAndGoAmongOtherFaults`, seed 1, in two timings. After a cut of under 3 s, a link of 1 Mbit/s came back, and writes waited up to 6.4 s. A search had made 15 links over that one radio, and the tree moved among them as they opened.

| Cause | Fix | Test |
|---|---|---|
| Hellos were held up, so no advert showed that the last nodes of the two sites reached the gateways too. Their link passed for another radio, and the site's writes moved to it for 2 s, and back. | A node that knows better leaves that link out of its advert (`view/thin.go`). | `TestALeftoverLinkIsNoWayRoundTheThinPathThatItIsOn` |
| Backlog went on crossing a link that had left the tree, and took a third of the radio for 5 s. Batches that wait for a former neighbour are dropped, but not if its request came after it had left. | Those are dropped too (`feed/gaps.go`). | `TestResentBatchesWaitOnlyForAPeerThatJoinsTheTree` |

Each test fails without its fix. The first fix alone left one late write of six. With both, the same faults leave none.

**Left.** All the links that a search has found greet at once when a hold ends, each at 2 Mbit/s and with repeats. On 1 Mbit/s that takes 1.5 s of the 5. The tree still takes the leftover link for a few milliseconds.
