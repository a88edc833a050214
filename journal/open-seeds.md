# Open seeds

## TestChaos 30079924 (fails at dca22f6 and 655fa37)

`short-outage`: e-1 refuses writes with "this node is alone" from about 16 s to 21.8 s.

| Time | Event |
|---|---|
| 4.2 s | Packets from e-1 to e-0 are cut, until 15.7 s |
| 4.5 s | e-1 changes address. Their link drops, and does not come back |
| 9.5 s | e-0 changes address |
| 15.5 s, 15.8 s | b-1 is cut from both, and b-0 pauses for 6 s. Site e is on its own |

**Cause.** The simulator does not tell a node of its move, so it learns a new address only from a peer that sees it.
Only e-0 can see e-1's LAN address, and the reverse, and no packet passed between them after the moves. Each therefore dials
a dead LAN address. The checker counts them as an island of two, since the LAN is open. This comes from the log and the code;
the addresses that they dialled were not traced.

The [guarantees](../docs/guarantees.md#what-the-guarantees-assume) assume that one node can be reached at an address that the other knows, so
the test's model is wrong here. `storm.readdress` guards only against two moves within a second, and looks only at the moment of the move.

**Proposed fix**, not made, and to be checked by someone else: mark a pair as strayed whenever both have moved since they last had
a link, and leave strayed pairs out of `network.joined` until they link again. Or tell a node of its new addresses, as its interfaces would.

## Closed, with a loose end

- 30016503: a partial epoch refused a plain `SET` from a cache whose floor was newer than the epoch's lineage. It has a seed, but no script yet.
- 31010012 and 31020002 (crossed paths): during a search, a link moved to a path on answers from before the cut, and the move
  counted as proof of the peer. `noteCrossed` still polls only while some link is crossed, so it would miss one that became so later.
