# A late path between two leaves gave a second host

**Found by** a model-run tester (`test/cases/one-host/short-break-ends-at-leaves`), and left open in [an earlier entry](satellite-bridge-gave-two-hosts.md).

**Cause.** A side elects 2.45 s after the break. A satellite that comes up at 1.95 s must therefore be probed within about 0.15 s. Only lost links were probed that often, and two leaves have none.

**Fix.** Two more sweeps, for 2 s after two or more nodes have left the view. They replace the doubled round for small sides.
- All those nodes, at a rate that the whole side shares: 1,500 packets a second. That finds a path that has never been up, between sites of about six.
- The longest path on which this node has had a link to each of up to four of them (`view/ways.go`). That does not depend on the sides' size.

| Second hosts, or no word in time | Without | With |
|---|---|---|
| Six a side, a new path; 40 to 700 ms, up after 1.5 or 1.95 s | 4 of 30 | 0 of 60 |
| 30 a side, a known path of 700 ms after 1.95 s; only the memory left out | 2 of 3 | 0 of 5 |
| 110 a side, the same, with views and links only | 3 of 3 | 0 of 1, and 0 of 4 on an earlier form |

**Tests.** Those rows: `sim/late_bridge_test.go` and `view/ways_test.go`.

**Other options.** Waiting 3.9 s took second hosts from 12 of 20 runs to 2, and slows every split. Remembering every pair that has answered a probe would remember a whole site's radio, since all pairs answer in a heal.
The first form kept the address on which a link came up. That misses a dish that was the link's second path.

**Cost.** Nothing in calm. After a loss, up to 1,500 packets a second for a side and 50 for a node with such a memory, for 2 s.

**Still open.** A path between two leaves of larger sites, on which they have had no link since they started, is still left to the slow sweep. Naming each as the other's seed makes that link.
In the simulator, 110 nodes a side did not form a mesh from a cold start over one 8 Mbit/s radio, before this change or after it. That was not traced.

## A path that has never been up

With 20 nodes a side, 4 of 8 seeds still got a second host. The advice to name each end as the other's seed did not help: the simulator already did, and a dish that has never been up makes no link to remember.

**Fix.** A node has two more signs of a way of its own: a seed that is no hub's, and an address on a network that few of its site are on. They share the four fast probes, so the rate is the same.

| Second hosts, with 20 a side and 700 ms, up after 1.95 s | Without | With |
|---|---|---|
| Two leaves: as each other's seeds; with no seeds | 5; 7 of 8 | 0 of 12 |
| A hub and a leaf | 2; 6 of 8 | 0 of 12 |

That is `TestANewPathBetweenLeavesOfLargeSitesIsFoundInTime`.

**Still open.** If only a firewall tells the pair from the rest, and neither is the other's seed, every pair must be tried. For 200 a side, that is 40,000 probes in 0.15 s. I did not try that.

## Parting from the way round

A sweep of `TestABreakThatASatelliteBridgesAtALeafMakesNoSecondHost` then gave a second host in 2 of 180 runs, and in 7 after [the change to leaves](../decisions/leaves-outside-the-graph.md).
The dish was found in time. But its first link lost one beat, the node's loss from the view counted as that path's earlier failure, and the side parted from it.
One such loss no longer counts against a pair whose own link has not failed. That gave 0 of 180, and `TestANodeDoesNotPartFromTheWayRoundABreak` has it.

`TestOpenANewPathThatOnlyAFirewallSetsApartIsFoundLate` scripts what is still open.

## One sweep at the last moment

The sweeps tried to probe every pair in any 0.15 s. But a path that has come up in time is still up when the split becomes real, so one probe of each pair at that moment is enough.
Each side now sends up to 1,500 then (`lastCall`).

| Second hosts, with one pair let through after 1.95 s | Without | With |
|---|---|---|
| 20 a side | 8 of 10 | 0 of 60 |
| 36 a side | Not run | 1 of 5 |

**Cost.** I expected the burst to delay the usual case, in which the hubs meet over a thin dish. It did not: over 3 Mbit/s and 700 ms, the camp waited 4.2 to 4.35 s with and without it, in 16 runs each.

**Still open,** for larger sides. With no sign to go by, every pair must be tried, and 200 a side need 40,000 packets. That is about ten seconds of such a dish, in the usual case that it lets them all through.

## With no limit on that sweep

That was tried later, in five simulated runs of each case, over 3 Mbit/s with 2% loss.

| Nodes a side | Second hosts behind a firewall: with the limit, without | The camp's wait with no firewall: with the limit, without |
|---|---|---|
| 36 | 1, 1 | 4.3 to 5.15 s, 4.3 to 4.6 s |
| 60 | 4, 0 | 4.6 to 5.65 s, 4.6 to 5.5 s |

So it helps at 60, at no cost that I could see there. The failure at 36 stays, probably because the one probe that could pass is lost.
It was not kept. Every real split sends the whole burst just before its election, and with 400 nodes the longest waits are already 4.6 to 4.9 s. That cost was not measured. A limit of several thousand is worth a trial at full size, though any limit only moves the size at which this begins.

## Why no sweep closes it

In one run the split is real. In the other one pair could talk, and its probes were lost or are yet to be sent. Every node has had the same packets, and the first run must have a host within 5 s. More probes only make the second run rarer.
