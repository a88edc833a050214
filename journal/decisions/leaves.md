# Leaves: a cache that misses its turn is its keepers' business

## The problem

`tidewater` failed every run, and passed with 60 caches in place of 364. The guess was feedback: a starved cache changes all 400 views, which starves more.
`TestWorkFigures` counts passes, packets, views and trees for each node in the simulator, and showed three causes. Only the last was expected.

1. **A hub dropped a leaf after 0.27 s.** The manual said 1.3 s, which is true of an idle link. But the parent sends proofs, so its search starts at once. Its advert then makes the other two hubs send, and they drop the leaf by 0.46 s.
2. **A leaf that woke up linked to its whole site, and to other sites.** It was alone, so it was its own gateway. Everyone had been probing it, too. Each such link cost a handshake, a hello of 400 versions and 2 s of fast beats. And each leaf that heard it said `searching` in an urgent advert, twice.
3. Each of those adverts made a view and a tree on every node.

With one cache in seven stalled for 0.6 s, each of the others had 110 views in 5 s, and 13 times its passes in calm.

## The design

The plan was to take leaves out of the mesh-wide view. I kept them in it, and made them cheap to have there. The barrier and the election time each node's absence,
since any two nodes can be an island. A leaf that a node has never seen counts as "away since the start", so what it brought as a new member would be excused: an old read.
That needs a second record of who is present, with the same timing, which is most of a view. The list at the end has every such place.

What is safe is to make **leaves** late. Keepers, hosts and standbys hear everything as before, so elections, roll calls, `forget`, levels, markers and ageing are as they were.
A leaf's answer must also pass its keeper's barrier. And a leaf with a link to a sound keeper is never elected, so only such a keeper holds news back.

A leaf is not declared. It follows from the view: no hub, no whole copy, no notice, a working disk, no link to another site. So the wire did not change, and a leaf stops being one in the round in which any of that ends.

## What each step gained

Views on one cache in 5 s, in four sites of 20, on one seed. Each row adds to the one above. The second is from a run at 400 nodes.

| Step | A cache dies | It restarts | A seventh stall for 2 s | For 0.6 s |
|---|---|---|---|---|
| Before | 3 | 15 | 90 | 89 |
| Keepers hold news of leaves for 1 s (400 nodes: 3, 12 and 104 before) | 1 | 9.4 | 71 | |
| A leaf tries its hubs first; leaves leave it to the hubs | 1 | 2.3 | 26 | |
| Leaves do not say `searching` while they have a host, and repair loose ends later | 1 | 2.1 | 14 | |
| Nor does a leaf dial the first node that probed it | 1 | 2.1 | 6.2 | |
| Hubs give a leaf 0.6 s more (later cut to 350 ms; see below) | 1 | 3.1 | 9.7 | **0** |
| A leaf's patience with a lost leaf outlasts held news | 1 | 2.1 | 5.6 | 0 |

At 400 nodes, for one cache in 5 s, with almost no load. One seed, before and after:

| Event | Passes | Packets in | Views | A keeper's views | Seconds in `Step` and `Receive`, on all nodes |
|---|---|---|---|---|---|
| Calm | 237; 239 | 76; 76 | 0; 0 | 0; 1 | 4.2; 4.7 |
| A cache dies | 271; 263 | 94; 90 | 3; 2 | 3; 3 | 5.9; 4.0 |
| It restarts | 295; 255 | 108; 88 | 11; 3.4 | 11; 7 | 6.4; 4.1 |
| A seventh stall for 0.6 s | 3,145; 329 | 2,205; 146 | 111; 5.2 | 113; 71 | 103; 9.0 |
| A seventh stall for 2 s | 2,475; 479 | 1,665; 273 | 103; 7.3 | 107; 110 | 83; 17 |
| The last of them return | 1,906; 707 | 1,189; 398 | 95; 35 | 96; 73 | 69; 24 |
| All run only each 0.6 s | 1,310; 119 | 2,629; 353 | 48; 4.8 | 105; 59 | 73; 11 |
| They recover | 525; 288 | 260; 112 | 25; 4 | 24; 17 | 19; 5.3 |
| A split | 454; 430 | 150; 143 | 22; 20 | 22; 23 | 13; 8.8 |
| It heals | 574; 632 | 297; 330 | 23; 30 | 24; 31 | 17; 18 |
| The host dies | 533; 525 | 238; 232 | 27; 25 | 27; 27 | 19; 14 |

The seconds are from profiles on a busy machine, so only large differences count. **A heal gains nothing,** and its views vary from 23 to 31 between runs of either build.

`TestOpenLoadThatAllNodesShareChangesViews`, with 72 nodes on one slow core, **still fails.** Its caches miss their turns for longer than any grace. On three seeds it saved 5,220, 5,053 and 3,958 writes before, and 6,861, 6,054 and 3,933 after, with as many views.

**Short passes** (`role/leaf`) gain little. In real processes, 20 nodes with 750 reads and 75 writes a second each, on four shared cores, in turn:
caches took 17.8, 18.3 and 16.0 s before, and 17.2, 15.8 and 18.5 s after. That is within the noise. As a share of the keepers' time in the same run it is 0.65, 0.63 and 0.63, and then 0.61, 0.61 and 0.64.
The prototype had measured 9%. It did not end a rest after 25 ms.

**Cheaper views.** A tree of 1,000 nodes takes 0.41 ms in place of 0.93, with the caches kept out of its heap. The barrier looks only at adverts that differ. The run at 400 nodes gave the same counts with and without both.

None of this was run at full size in real processes. It weakens the feedback, and leaves alone the caches' 13 cores under load.

## What failed, and wrong guesses

- **Holding news back did almost nothing by itself** (104 views to 71). A leaf that returned had links to other sites, so it was no leaf. And a leaf whose own advert changes cannot wait, which `searching` did to all of them.
- **`Cache` does not mark a cache.** One that is alone elects itself, follows the feed, and says so in the advert with which it returns. The test is now its standing.
- **Held news made links.** A leaf whose view was a second old took a returned leaf for a stranger, and linked to it after the usual 250 ms.
- **A grace of 600 ms was too long.** With it, stalls of 0.6 s made no view at all at 400 nodes. But a real split is counted from the view's loss, so two dead leaves around a stall of the host held reads for 1.5 s.
  `TestReadsGoOnWhenABusyHostLosesTwoCaches` failed on 4 seeds of 20, on 10 of 50 with 450 ms, and on none of 50 with 350. With 1.2 s the crowded mesh saved 7,700 to 9,400 writes.
- **Having the other hubs doubt a leaf that one has lost** let the least patient decide, and threw away the grace that the others had earned. The crowded mesh saved 4,200 to 5,000 writes with it, and 5,000 to 6,900 without.
- **Short passes first added 13% of wake-ups when idle,** since they did not put off the 50 ms tick.
- The simulator needs about two minutes to start 400 nodes, and far less for any event after that. The start is the worst storm there is, and is no better now: a node with no directory has no hubs to try.

## What it costs

- A dead leaf leaves the keepers' views about 350 ms later, and the leaves' views up to 1 s later.
- Two leaves that are silent for over 0.5 s hold proofs back (`fresh/silence.go`). They used to be dropped first. By reading, that can now take about 0.6 s of a read's 2 s, and a proof is not `Sure` meanwhile.
- A leaf whose hubs have all gone while it slept looks for others 250 ms later.

## A later check

A model that wrote none of this ran random scripts on sites of 6 to 20 nodes, before and after the change. Each build had 288 runs under load, and 150 that looked for old reads beside a lagging site or a stray pair.
The scripts lost all of a site's keepers, left a leaf with the only radio, let leaves stray or change sides, and paused or restarted leaves around splits. Each run under load had its fault at least twice.
No run gave an old read or a second host. The only broken promise was the 5 s wait when every leaf ran just once in 0.55 to 1.2 s, on all 24 seeds of both builds.

**The grace makes reads wait when two leaves die just before a stall of the host.** By reading, the host then loses them after its stall, and goes back to its older proofs until they are across a real split.
Here two leaves die, and within 0.8 s the host stalls for 0.3 to 1.5 s. These are means, over 60 seeds, of a run's longest read on the other nodes:

| Build | Round trip of 12 ms | Of 200 ms |
|---|---|---|
| Before leaves | 0.21 s | 0.45 s |
| With leaves | 1.09 s | 1.09 s |
| With leaves, but `patientGrace` at 0 | 0.23 s | 0.48 s |

With a stall of 0.9 s, 0.35 s after the deaths, a read took over 1.5 s on 16 of 20 seeds, and one was refused. Before, the longest took 0.78 s.
That is `TestOpenAHostsStallAfterTwoLeavesDieHoldsReads`. Dating a leaf's absence from when it was last heard (item 2 below) should end it.

## What remains, largest first

[A later entry](leaves-outside-the-graph.md) takes up items 2, 3, 5, 7 and 10.

1. **The app port's one-thread loop.** That is most of a loaded cache's time.
2. **A longer grace for leaves.** It gains most under shared load. First the barrier must date a leaf's absence from when its hubs last heard it, and not from the view's loss (`fresh/absences.go`, `election/patience.go`).
3. **A merge, a split or a new host still costs each leaf 20 to 30 views,** most of them, I expect, for other sites' keepers' accounts and standings. A leaf needs only the host's notice and its own site. If its keeper's barrier alone judged its reads, apart from its own debt, the rest could wait too.
4. **A few leaves that wake still link to another site,** and are then members for 2 s. That explained the extra views in the one run at 400 nodes that I traced. One cause is mended: an answer to a probe from before the freeze. A put-off answer from before it is the next suspect (`view/offers.go`).
5. **Leaves still report to calls.** `splitDue` takes two members that have not reported for a possible island, so a hub must vouch for the leaves that it has heard since the call. Their `followed`, `rival` and clock offers also count in `leadersDue` and `open`.
6. **Keepers still have a round for each event of any leaf:** about 20 a second in a storm, of under 1 ms each. Hubs still search when they lose two leaves. To keep that inside the site, `silence.lost` must last until the news has crossed.
7. **Leaves that lose all their hubs all search at once.** They are not staggered by rank, and each still links to all that answer.
8. An idle leaf still has 48 passes a second: the 50 ms tick that finds freezes, and ten proofs.
9. A leaf that is alone should not follow the feed, nor give an account, until it has company.
10. Shared load can still drop a *keeper* from the view, and `cache.Policy` then promotes a cache at once if only one is left.

## Code that assumes that caches are in the view

| Place | What it needs of them |
|---|---|
| `view/flaps.go`: `Absent`, `Left`, `history` | Who is missing, and since when |
| `view/plan.go`, `probe.go`, `search.go`, `offers.go` | The next hubs by rank; whom to probe; who is a stranger |
| `view/neighbour.go` (hello), `twins.go` (`Weight`, boots), `island.go` (`looseEnds`) | Both ends hold the same members |
| `view/folders.go`, `forget.go`, `entries.go` | A member's running folder; no member can be forgotten |
| `view/thin.go`, `member/bid.go` | "Over half of the nodes" |
| `view/tree.go`, `member/route.go`, `fresh/silence.go` | A leaf's parent, and a parent's silent children |
| `election/rank.go` | A cache may host or stand by if no keeper can |
| `election/patience.go` (`splitDue`), `lead.go` (`membersDue`) | Two absent or silent nodes may have a host |
| `fresh/absences.go`, `doubts.go`, `alibi.go`, `excuse.go`, `barrier.go` (`entire`, `Split`) | Real splits, timed for each node; unseen means split |
| `fresh/standstill.go` | The sum of all boots, gathered along the tree |
| `member/retries.go`, `reclaim.go`, `retry/roll.go` | Roll calls and attendance: known less members is missing |
| `member/horizon.go` | Every known node was seen, and the age that it asks for |
| `member/wall.go` | All known nodes are present, and most agree on the time |
| `member/returns.go`, `mend.go`, `recover.go`, `role.go`, `meta.go` | `Absent == 0` |
| `member/newcomers.go`, `freshness.go` (`bridges`) | A neighbour outside the view is a stranger |
| `member/describe.go`, `reads.go`, `retire.go`, `step.go` | The status; "alone" is one member |
| `cache/role.go`, `room/room.go` | A node's place in its site; disks with room |
| `test/sim`: `allReady`, `Sees` | Every node has every other in its view |
