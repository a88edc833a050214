# Views: flooding, neighbours and probing

All figures are virtual time with 2% loss, from the tests in `internal/view`. "400 nodes" is `TestTwelveSites -full`.
The first ones used a throwaway transport (fixed resend timer, window of 16 packets), because the real link was not
written yet. They are marked so, and compare only with each other.

## A third hub, not a ring
A site must stay connected when both gateways die. A ring among the leaves and a star on the third node both cost about
one more link a node. I chose the star, on reasoning alone: its diameter is 2, not half the site, and the next standby
is already linked to everyone. One link from the third hub to each near site keeps the site in the island as well.
With both gateways of a transit site killed, no view lost any other node, and views were right after 565 ms. With all
three hubs killed the view does split for a moment; views were also right after 565 ms.
The price: three nodes a site, not two, heartbeat with the whole site. The busiest node sends about 350 kbit/s in calm
against a mean of 36, so the target of 100 kbit/s holds for the mean and not for the hubs of large sites.

## Starting 400 nodes at once
Throwaway transport, bytes until every view is whole:

| Version | Time | Traffic | Links made |
|---|---|---|---|
| First: all seeds dialled together | 1.19 s | 385 MB | 2,254 |
| Redundant links wait 400 ms for one advert, and calm news enters a site only from its top node | 1.86 s | 477 MB | 2,880 |
| Those, and seeds dialled one at a time | 0.89 s | 193 MB | 2,130 |

My first guess was duplicate copies, and fixing that alone made this figure worse. What helped was the seeds. As I read
it, each leaf linked to the first node of every near site, whose adverts then grew large and were flooded again and
again. I kept the second row's changes without measuring the third row apart from them.
On the real link the start takes 645 ms and 111 MB, with 1,664 links made.

An earlier run, with a throwaway transport that resent without any window, had not converged after 5 s of virtual time.

## Strays
Keeping a departed island's adverts would make a merge cheaper, but the island would return through its old notices and
standings. So they go after 2 s, and only members' adverts are forwarded. That also gives a merge in one piece for free:
the other island's adverts wait at the gateway until the edge that joins them arrives.

Dropping adverts breaks the usual proof of flooding, since a node can drop one that its neighbours never saw leave.
A periodic digest would cover that, at a cost in calm. Instead a node looks for a loose end (a member that names a
non-member) 500 ms after a change of routes, and says hello again towards it.

2,500 random meshes on the throwaway transport gave one real bug. A node held version 19 of a stray, got version 18 from
a neighbour, noted that this neighbour "has it", and never forwarded 19. It is now a test. Of the five other failures I
traced one to the throwaway transport recording a stale boot; three looked the same, and one view kept departed nodes,
which I did not trace. On the real link, 1,500 seeds pass.

## Probing
Finding the one pair that can link, among 200 + 200 nodes in 2 s, needs 100 dials a second from every node: about
160,000 packets a second in all, by arithmetic. Only nodes of sites that share a link can be that pair, so nodes remember
which sites are near and sweep those fast. At 400 nodes the pair joined the islands in 1.36 s, and a split costs a node
27 kbit/s of probes on average.

Those sweeps all get through when a split heals: 200 to 300 new links at 400 nodes, each of which would carry a whole
island's adverts over one radio. So a link that the plan would not want waits about 250 ms and a few round trips before
it says hello, by when the gateways have merged the views and it closes unused. Heals take 145 to 185 ms.
The handshakes still cost something on a thin link. Over 620 ms and 3 Mbit/s, 5 + 5 nodes heal in 2.1 s, and 24 + 24 in
2.8 s with 438 links made.

## A whole site restarts
On real machines `tidewater` broke `short-outage` and `protocol` when site base (46 nodes behind one tunnel) came back from a power loss.
Its logs have 636 failed links in the first 5 s, all to other sites and mostly between leaves, and the tunnel dropped 48,230 packets. The sweeps made those
links: every probe in either direction got through until the views had joined. The clients' connections shared the tunnel, and were silent in the same seconds.

Now a node pauses its sweeps of other sites for 1 s once one has got through. With 43 nodes starting beside 120, links between the sites fell from
815 to 314, and packets between them in 3.5 s from 64,600 to 29,900. The rest are made in the two round trips before the first link is up.
**It has not been run on real machines again**, so I do not know whether that is enough.

Slow keepers alone are not the cause. In a drill of 14 + 5 nodes and 1.8 million keys, with base's keepers starting 4 to 8 s after its caches, no write at base
waited over 104 ms. Caches do fetch copies meanwhile, as they did on the real machines, where that took over a core more.

My first version paused short sweeps too, and seed 2 of `TestReadsGoOnWhileThreeIslandsMergeOverThinLinks` failed with it: 1 of 238 seeds, against 0 of 270 before.
Two keepers lacked two live records and refused reads, after the tree had moved while parcels filled the thin links. Short sweeps are now left alone, which restores
the old run. The gap was a bug in the feed. A relay had passed the missing batches on as backlog, behind a parcel, and so left them out when asked for them.
A short gap now goes again with the feed. With `fewAbsent` at 0, seed 2 failed before that change and passes after it.
