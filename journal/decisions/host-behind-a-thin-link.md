# A host behind a thin link stopped the whole island

**Found by** drills of faults in the field. In one, the best node rejoins behind 1.5 Mbit/s, under a feed of 2 Mbit/s. In another, a site's only link drops to that rate.

**How it showed.** In the first, 44 to 47% of all writes were never saved. In the second, the site behind the link had none answered.

**Cause.** The election knew only standing and RAM, so three sites' writes and their feed crossed the thin link. The pacing's floors then kept it overflowing, and under half of it did any good.

**Fix.**
- A busy host of most of the mesh is an *incumbent*: a better node of another site takes over only after it has kept up for 5 s (`core/bid.go`).
- If [thin](../bugs/thin-path-never-left.md) links divide an island, the side with most of the nodes has the host.
- A thin path has no floors, and its queue is never taken for a longer path.

**Tests.** `TestTheBestNodeTakesNoIslandOverAThinLink` and `TestTheHostLeavesASiteWhoseOnlyLinkIsThin`.

**Cost.** Under a feed of over 0.5 Mbit/s, a merge that brings the best node takes two elections, at least 5 s apart.

**What failed on the way.**
- Moving the host back after the merge, with no incumbent. Its backlog had to cross the link first, and the island swung between two hosts.
- Sending answers about keys in the idle class of the link changed nothing. Those waited since the route hopped between links of one radio: one that came up in the queue had looked like another, longer path.

## Left open then: the site's own writes

[Beyond the feed](beyond-the-feed.md) has since closed this.

They are ordered and saved, but only the feed carries answers, so apps get `UNCERTAIN` or `TRYAGAIN` (`test/cases/short-outage/thin-dead-end-answers-no-write`).

**Built, and taken out.** The site's keepers passed commands across the link, as caches do, with the feed off and reads rationed. In the simulator at 1.8 Mbit/s, writes then waited under 2.6 s once it had settled, and a tenth of the reads were served.
But the site had then shown values that none of its copies held. When the link died after 8 s, its nodes still differed on 201 of 2,000 sampled keys after 30 s of quiet. That trades refusals for wrong answers, on a likely sequence of faults.
It can return once a cache hands what it has served to its island.

**Not built.** Giving the link up, as if it were dead. That makes two hosts in a connected island.

A condition on the other sites can also wait over 5 s, while what the thin site has saved crosses the link. At 1 Mbit/s under a feed of 2, that was so in 4 of 40 simulated runs, for up to 8.5 s.

## The incumbent's cost at 400 nodes

At half of `tidewater`'s load, the heal of the best node's site stopped writes for 5.2 to 6.8 s, where it had been 1.4 to 2.0 s. Increments began to ask for their keys at about the same time, so both may share in that.
In three alternate runs of just that split and heal, it was 8.9, 4.7 and 4.8 s with the incumbent, and 5.4, 2.1 and 4.1 s without. The returning site's own longest waits were 8.9, 4.5 and 4.8 s, against 3.8, 1.7 and 3.2 s.

A removal was prepared, and not kept. Without the rule, `thin-host` fell 69% short of its load, against 26% with it (one run each, on 3 cores, stopped before their reports). That is the worse bug.
The two cases look the same at the merge: in both, the best node was the last host.
The wait had [other causes](../bugs/held-writes-after-a-heal.md), and the rule stays.

## The other sites waited behind the thin site's own writes

**Found by** a stricter `expectRestServed`. It had allowed 0.5% of late writes, and missed those that ended after its window. Counting those, 7 of 20 seeds of `TestTheBestNodeTakesNoIslandOverAThinLink` had writes that waited 7 to 10 s.

**Cause.** A condition or an increment in a merge asks the other side for its key's state. The answer shared a stream with that site's own requests, of which 480 KiB were queued at 0.5 Mbit/s.

**Fix.** Such a message passes a queue of over 64 KiB in the control class, while that is empty. Both scripts now allow no late write at the other sites.

| Seeds with a late write | |
|---|---|
| Before | 4 of 16 |
| Answers and key lists take the other live class | 3 of 40. Both classes can be long |
| They take the control class | 1 of 80, and 1 of 30 after the timing had shifted |
| **And a state of up to one packet is not held back** | 0 of 60. One of over 256 bytes had waited for a short queue, which a thin link never has |

**Still open.** A larger state still waits. At such a merge the route tries several links of one radio before any is found thin, and each keeps its least rate. `TestTheHostLeavesASiteWhoseOnlyLinkIsThin` had a late write on 1 seed of 120 before, and on none of 100 with the stricter count; no cause was mended there.

## A queue that other traffic fills

With 2 s of such a queue, the host's only link passes for thin. If most nodes are beyond it, the host moves there, and each step of that election waits in the queue.

**Built, and taken out.** A thin link divided the island only once its queue had fallen under 0.3 s. The code is in the commit "Try keeping the host where it is while a thin link has a long queue".
These are 30 s of virtual time, with 7 nodes at the host's site, 8 beyond and 600 writes a second. Each cell has three seeds for each direction of the queue.

| | As it is | With that rule |
|---|---|---|
| A queue for 10 s: longest time with no write at the host's site | 6.4 to 10.7 s | 0 to 0.6 s |
| Beyond the link | 2.1 to 10.1 s | 6.4 to 11.0 s |
| A queue that stays: at the host's site | 6.4 to 17.2 s | Under 0.1 s |
| Beyond the link | 2.1 to 16.2 s | 6.4 to 16.0 s |
| Writes saved by the end, of 18,000 | 16,500 to 17,300 | 14,600 to 15,600 |

It spares the smaller side, but the larger one still waits over 5 s, and a lasting queue leaves it behind for good. A small site with the best node could so hold up a large mesh.
After a short queue the host also still moved away and back, in 4 runs of 6, since the link stays thin until a trial clears it.
Ending the rule after 20 s might keep the gain and bound the loss; that was not tried. A [later fix](../bugs/others-queue-moved-the-host.md) also mended the link.
