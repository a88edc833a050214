# Leaves stay in the view, and leave its graph

## The problem

After [the first round on leaves](leaves.md), a shared load still dropped them from views, and a split, a heal or a new host still cost each 20 to 30 views of 400 nodes.
Their grace could not grow past 350 ms, and even that held reads for 2 s when two leaves died before a stall of the host.

A trace of that test showed another cause than the one that entry guessed. **A silent leaf's old advert still joined the standby to the lost host.** So the host stayed in every view until the last leaf had dropped it, or been dropped.
Each failover waited for the slowest of a site's leaves, and any grace was added to it.

## The choice

The plan was to take leaves out of the mesh-wide view. Some 20 places count on their presence: roll calls, `forget`, ageing, the clock, the status, and the barrier's record of who was away.
Each would need a list of who is present, with its own flood and timing. The cost was not in that list. It was in walking through leaves, in telling them everything, and in fearing their silence. So I removed those three.

1. **A leaf says that it is one, and no path leads through it.** Walks, trees, elections and accounts cover the core, which is 36 of 400. A leaf is checked again only when its own or its hub's links change, and its parent is found on demand.
   The default is the core, so a node in any doubt behaves as before. If two of its hubs lose each other, it sends each a packet, and joins the core if both answer. It must not do so on the loss alone, or it would bring a dead host back.
2. **Leaves get batches from their top node, and forward nothing.** They report only to a call that lasts, and make their slow probes 150 ms' worth at a time.
3. **A node that has just been a leaf opens no epoch for 2 s.** Such a side nearly always waited that long anyway. As a rule, it lets the rest discount the silence or loss of leaves alone, and so allows a long grace.
   A leaf that still names a lost hub gets none, since it may be that one's standby.

That replaced the tree's second attempt without caches, and the rule that news is either all urgent or all of leaves.

## What it gained

`TestWorkFigures` at 400 nodes: one cache in 5 s, one seed, before and after. The later build also has other changes to idle leaves, which took calm from 240 passes to 160, so compare each row with calm.

| Event | Passes | Packets in | Views | A keeper's views | Seconds in `Step` and `Receive`, on all nodes |
|---|---|---|---|---|---|
| Calm | 243; 161 | 79; 76 | 1; 0 | 1; 0 | 4.8; 4.2 |
| A seventh stall for 0.6 s | 307; 169 | 133; 86 | 5; 0 | 58; 0 | 8.2; 4.5 |
| For 2 s | 607; 342 | 380; 202 | 16; 4.5 | 102; 87 | 20.4; 11.2 |
| The last of them return | 693; 329 | 390; 171 | 32; 6.1 | 73; 41 | 21.0; 8.2 |
| All run only each 0.6 s | 155; 72 | 455; 159 | 8.2; 0 | 67; 0 | 13.8; 3.4 |
| A split | 404; 266 | 134; 103 | 17; 7.2 | 21; 22 | 10.9; 6.7 |
| It heals | 539; 371 | 268; 218 | 23; 14 | 23; 23 | 13.5; 8.6 |
| The host dies | 523; 421 | 229; 228 | 25; 16 | 26; **44** | 12.5; 9.5 |
| All start, which takes 9.0 and 8.4 s | 4,555; 3,914 | 2,851; 2,625 | 156; 115 | 161; 146 | 110; 98 |

The seconds are from profiles on a busy machine, and vary by about a fifth. Steps 1 and 2 alone, without the reports and probes, gave 6.8, 16 and 17 views for the three mesh events, and 6.9, 11.4 and 12.5 s.

When one site loses its keepers, joining in by rank took a cache's views from 36 to 20 and the seconds from 17.8 to 11.4. With 27 leaves it made about 165 links in place of 350, of which 81 were there before.

Writes saved in 15 s by 72 nodes on one core, of 27,000 offered, on one seed. A star means that members changed.

| Costs × | 2 | 2.5 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| A fixed grace of 1 s | 19,776 | 9,083* | 5,983* | 4,354 | 2,937 |
| 0.75 s, and up to 2.5 s by the longest round trip of any leaf | 21,455 | 9,347* | 3,819* | 4,337 | 2,955 |
| 0.75 s, and 2.5 s once three searches are half unanswered | 22,172 | 13,883 | 10,833 | 7,242 | 3,252 |
| The same, and up to 8 s by their late answers | 25,774 | **17,025** | **13,275** | **9,237** | **4,638** |

The third row held on that seed, but on a later build members changed in 13 of 40 runs on eight other seeds: some leaves ran only every 3 s.
So late *answers*, which dead leaves do not give, now earn up to 8 s. Members then changed in 0 of 45 runs. On the first seed each node has at most one new view, for the host's bid, as with enough cores.
The first and last rows are from other builds than the middle two. Just before the last step, that build saved 25,594, 14,658, 10,286, 7,011 and 3,192.

With two dead leaves and a stall of the host, the longest read was 1.6 to 2.5 s on 8 seeds of 10. It then took at most 0.14 s on 15, and is under the test's 1 s on the last build.

## What failed, and wrong guesses

- **Dating a leaf's absence from when it was last heard,** as the first entry proposed. With a grace of 1 s, reads still waited 1.1 to 1.6 s. The returning host's call waited 1 s for the dead leaves' reports, and they entered views again through its old links. I took it out.
- **Earning the grace from late round trips.** Overload begins at once, so leaves were dropped before the first late answer came.
- **A former child's word of a silence** counted for 1.3 s after it had moved to another parent, and held reads on one seed in ten. It now counts for 0.6 s.

## What it costs

- Three or more leaves that die together stay in views for about 3.5 s, or 9 s while others are starved. If the standby dies meanwhile, the host waits out a real split, as it does for two absent nodes.
- A hub that loses its links to all other hubs, but not to its leaves, is out of the view until a leaf has asked both. If it is the host, the standby may open an epoch meanwhile.
- A path that only a leaf has is probed up to 0.5 s later if its keepers die at the same time.
- Keepers have more views when a hub dies. I did not trace that.

## What remains

1. **The start gains little.** Most caches keep spare links to seeds for 2 to 5 s, and are in the core until those close.
2. **Keepers of other sites still hear of each leaf at once,** and make a new tree, though only of the core. Holding that at the site's edge was not tried.
3. A hub's advert repeats its 40 links with each new account. By estimate that is most of a leaf's packets in a heal.
4. A starved leaf needs 16 turns to drop a dead hub from its own view, and follows no new host until then. The others no longer wait for it.
