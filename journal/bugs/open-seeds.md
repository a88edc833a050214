# The last open seeds

None is open. Counts of merges and storms below come from scratch loops that skip most of a script's settling; they are not in the repository.

## Two nodes that lost each other's address (TestChaos 30079924)

**Problem.** e-1 moved while cut from e-0, and e-0 moved 5 s later. Their site was then cut off, and they refused writes for 6 s. A trace at `3e51b66` confirms the cause:
in those seconds they sent each other 168 packets, and none to a live LAN address. Simulated nodes were never told of a move, and only a peer on that LAN can see one.

| Option | Failed, of 1,000 storms of moves that end in a split or a swap | Moves made |
|---|---|---|
| As it was | 23 | 3,924 |
| A node looks at its interfaces every 5 s, as a process does | 18 | 3,927 |
| **That, and a strayed path joins nothing until one end sends to the other's present address** | 0, and 0 of 2,250 more | 3,938 |
| Skip every move that could stray a pair | Not run: no excuse, but storms would never move two nodes at once | |
| The product finds such a peer | Not built: it needs broadcast on each medium | |

**Wrong guess:** that looking would be enough. It mends this seed, but two nodes can still move, and be cut off, before either has looked.

**What the simulator no longer demands**, for someone else to check (`internal/sim/moves.go`):

- That a storm's moved node is found for more than 5 s by observed addresses alone. A scenario's `readdress` still demands it.
- That two nodes are one island over a medium, if the second moved less than 2 s after the first had looked, and was not linked to it on that medium 1 s or more after the first's move.
  That ends with the first packet that either sends to the other's present address. So it would hide a node that never dials an address that it has since learned;
  `TestStrayedNodesAreApartOnlyUntilTheirAdvertsMeet` covers that. No move is made if the mesh would hang on such a path, so all must still converge as one.

## Loose ends

- 30016503, a `SET` refused in an older partial epoch: `TestAForgetfulCacheCanSetAfterItJoinsOlderStrays` fails without the fix.
- `noteCrossed` missed a link that woke on crossed paths, and told the checker of a split. It now polls while any pair has such paths, linked or not.

## Uncertain answers when three islands meet

The scripts' own seeds were too dear: 1 to 100 all passed, in 13 minutes of processor time. So I repeated merges in one world, with caches, up to 5% loss and pauses of up to 90 ms.

| Cause | Fix |
|---|---|
| A host's or standby's report overtook its island's adverts. The caller saw no partner to wait for, and opened without the tail or without the host | It waits up to 400 ms for the partner of a sender that is not in view. A heard partner's wait now also runs from that report |
| A host missed the epoch that its standby had sealed for, and gave the next one its own marks. Those count requests that never reached the standby | The least of all marks for an epoch counts. Each is a bound |
| A host that called for a merge gave its own standby only 100 ms | It gets the 400 ms too, while their link is up |
| A parcel's offer overtook the host's copy of a tail, so the old standby took its own, without the answers | It does so only once half its lease is gone |

| Merges with an uncertain answer | Before | After |
|---|---|---|
| Short splits: the first two causes | 5 of about 800 | 0 of 3,900 |
| With a backlog and long links: the other two | 7 of about 700 | 0 of 1,700 |

The last cause has no test of its own. I did not see the 12 uncertain answers of the full-size run, so I cannot say which cause they had.

## Refused reads in a merge over a thin link

**Problem.** `TestAStandbysTailDoesNotWaitForTheBacklog` failed on 3 of 331 seeds. A node that had to link anew got a 5 kB resend too late.

**Wrong guess**, in [thin-links.md](../decisions/thin-links.md): that no design could do better on a full 3 Mbit/s radio. The link was full because of us. The script writes 3 MB at once,
links remembered that as a feed of about 6 Mbit/s for a minute, and backlog's floor is the feed's rate.

| Backlog's floor | Age of proofs on arrival, p90 and p99 | Failed |
|---|---|---|
| The remembered peak | 114 and 276 ms | 3 of 331 |
| The present feed | 58 and 128 ms | 0 of 620 |
| **The present feed, or a peak that lasted 5 to 10 s** | Not measured | 0 of 300 |

The second would lower the floor after every split under steady load, which [starved-nodes.md](../decisions/starved-nodes.md) needs. The third leaves that case alone, by reading: it has not run at full size.
No script was loosened.
