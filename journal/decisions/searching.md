# Search before a second host leads

**Problem.** Two drills gave two hosts in a connected network. In `hubs-die` the site behind a relay elected its own host 30 ms before the relay's
leaves had rejoined. In `satellite-swap` the links dropped after 550 ms, before the first ping over the 640 ms satellite could be answered.
The election had two graces, for a node that had just started and for one with no copy, and neither covered a healthy site that had lost its way out.

A path that has never answered looks like a dead one until its round trip has passed, and every node has such addresses. So a real split must pay something.

**Options.** All were built. The figures are the longest wait of a write in the simulator, as the median of five seeds (`TestFaultFigures`).

1. As before: lead at once.
2. Search once the links have dropped, for one round trip of the longest path (880 ms) and two waves.
3. Search from the first sign of silence, on both sides, and wait for only one way of that path. A probe that arrives buys the rest of the round trip, and a handshake buys more.
   Links wait 750 ms in place of 550 ms, so that in a plain swap no link drops and no view changes.

| | 1 | 2 | 3 |
|---|---|---|---|
| `district`: host dies | 507 ms | 484 ms | 484 ms |
| `district`: split | 732 ms | 1,778 ms | 1,034 ms |
| `district`: a radio of the ring fails | 665 ms | 669 ms | 878 ms |
| `tidewater` of 60 nodes: host dies | 506 ms | 511 ms | 508 ms |
| `tidewater` of 60 nodes: split | 736 ms | 1,806 ms | 1,044 ms |
| `backcountry` of 36 nodes: host dies | 4.65 s | 4.77 s | 4.79 s (one seed 5.77 s; a later run of 20 had at most 4.83 s, against 4.79 s) |
| `backcountry`: split | 816 ms | 1,828 ms | 1,090 ms |
| `backcountry`: one-way cut | 863 ms | 2,172 ms | 1,599 ms |

I chose 3. It costs a split 0.3 s where 2 costs 1 s. It also keeps the links in a swap, and new ones would take four round trips of the satellite.
`link.LongestTrip` is the price's one knob: a split waits 1 ms less for each 2 ms taken off it.

**What it costs, and could be won back.**

- A radio that fails beside another route stops that route's writes for 0.2 s longer. The tree could leave a quiet link before it drops.
- A one-way cut waits for a whole round trip, since the deaf side's probes look like a new path. To ignore them, every node of the site would have to know of the cut.
- The call could go out during the search, and only the opening wait. That is worth about 35 ms.

**Who is exempt.** My first thought was any node that can seal the old epoch. But host and standby can both do that, on two sides of a false split.
Only the standby's side is exempt. A host that loses its standby alone starts no search, so that crash costs nothing either.

**What went wrong on the way.**

- The third hub began a new search when its one link dropped, after the gateways' had nearly ended. That added 0.5 s. A quiet link now decides once.
- Nodes that had just started flagged every handshake, and 400 of them sent 242 MB to form a mesh, against 149 MB. They now flag only what outlasts their first 1.3 s: 130 MB.
- The limit on searches that follow each other was first kept by the elected node. But standings lapse after 3.5 s without a host, the election then moves,
  and each new node began the limit again. A site with restarting nodes never got a host. The limit is now in the view.
- I expected short breaks to heal slowly in general. They did not: about 105 ms, unless a site's best nodes were dead, when it took up to 1.2 s. Dialling the lost peers made that 210 ms at most.

**Not solved.** When the only way left needs new links over a satellite, there is one host, but views lack the far side for up to 2.5 s and writes wait 5 to 7 s.
On six busy cores, real processes wait 5.6 to 9.2 s in `hubs-die` (7.8 s before), while the site copies the store, and 4.8 to 6.9 s in `satellite-swap`, whose views never change.
With the new freshness rule merged, three more runs of each gave 2.9, 6.4 and 4.1 s, and 4.1, 6.0 and 4.4 s. No run had a wrong answer, or a change of host under load.
