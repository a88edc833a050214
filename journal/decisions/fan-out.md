# A site feeds at most six others

**Problem.** `ocean` on thirty real machines, all 24 ms apart, broke when its host was killed. The new host filled a core and saved half the writes. No profile had been taken.

## What it was
On a flat network the shortest-path tree is a star. The simulator gave both the old host and the new one 29 far children, and the same 220 Mbit/s.

**Wrong guess:** that the new host sent two to three times as much as the old one. It sent 1,000 Mbit/s. The old one had sent 1,235 before the split, 480 during it and 830 after it.
So the old host was at its limit too. My reading is that the kill's backlog tipped it over.

The first profile, with 12 children, had 55% of the host's time in its links, and 26% in summing repairs alone. A repair covers up to 128 packets in flight, and there is one for every four,
so that cost grows with the square of a link's rate until the window is full.

## Options
In virtual time: 30 sites of 4 nodes, 10,000 writes/s, one seed. The simulator gives a node an address for each link, and 24 is the most, so a throwaway patch gave each node one.

| Sites that one site feeds | Host, Mbit/s | Busiest relay | Write p50; p99 | Outage at a kill, split and heal |
|---|---|---|---|---|
| All | 225 | 18 | 34; 42 ms | 470, 721, 223 ms |
| 12 | 103 | 33 | stopped before its end | |
| 6 (kept) | 61 | 49 | 59; 68 ms | 562, 784, 244 ms |

On real machines, the whole of `ocean`, one run each. Machines differed between the runs, and seemed slower than those of the first failure.

| | In calm | Then |
|---|---|---|
| 12, with long repairs | Saved about 85% | Broke at the heal. The checker ran out of memory, so there is no verdict. |
| 6, with short repairs | About 98% | Broke at the heal, and saved under a fifth after the kill. The host's machine was 80 to 90% busy. Not checked. |
| The same, host and standby on a machine of their own | All | The host kept up throughout, but several sites fell behind at the heal: 14.8 s. |

Only one pair ran on the same machines: 60,000 writes/s, before and after both changes. Before, the host saved about three quarters in calm, and its links took 58% of its time. After, it saved all, and they took 24%.
Both broke the 5 s promise. The merge was slower after (36.6 s against 18.3), and more reads were refused: the keepers now get the whole load, and a slow relay holds up those below it. I did not tell those two apart.
At 30,000 writes/s every promise held. docs/figures.md has the table. The two changes were not measured apart on the same machines.

## Choice
Six, since it is the least that reaches thirty sites in two steps, and the host's loop is still 93% busy with it at 100,000 writes/s. Twelve would have left a flat mesh of twelve sites as it was;
with six, five of its sites wait a round trip more, however light the load. A bound that follows the load would not be a function of the view.

Each site that a relay already feeds adds 3 ms to its next crossing, so relays share the rest evenly. A full site's crossings weigh 100 ms more, rather than being forbidden, so a star of radios still gets a tree, and no feed takes a satellite to save a copy.

The repair window follows what the whole node sends, not one link. A window of 32 had doubled a tunnel's p99 at 17 Mbit/s, so a node under 8 MB/s keeps 128. Summing fell from 26% of the host's time to about 9%.

Simulated runs of `district` and `backcountry` sent exactly the same packets as before: 6 s at full rate, and all their events at 300 writes/s. So did `tidewater` in calm. With its events the runs part at the kill;
the calm p99 was 96 ms in both, and each outage within 55 ms of the other, either way.

**Not built.**
- Only the host's own hubs as relays. That adds no round trip, but one of them is the standby, the other serves the site's caches, and the site's uplink still carries 29 copies. It remains as the fallback.
- Sending writes straight to the host, with only the feed relayed. It would save half of the added delay, and needs a second route in every node.

## Still open
- A top gateway serves all its site's caches, at 70 to 95% of a core, and then has nothing left for a parcel. Sites that relayed for nobody fell behind too. The second gateway idles at a third of a core, and might carry the transit.
- A dead host stayed in the view until the last of its 89 hub neighbours dropped it. At 60,000 writes/s, 88 had after 1.5 s, and a starved one after 3.1 s. That has [since been mended](verdict-on-a-silent-host.md).
- At a heal, each machine sent about 100 Mbit/s for two seconds, and some dropped packets. The simulator shows such a burst too, on hubs that feed nobody, so it is most likely adverts and handshakes.

## The hubs' traffic in calm
Slow beats on the third hub's far links took the busiest of 400 nodes from 106 to 90 kbit/s. But a split was then seen after 670 to 705 ms, not 595 to 660, and a dead gateway after 470 ms, not 360. Not kept.
