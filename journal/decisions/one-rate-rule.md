# One rule for a link's rate

**Problem.** Pacing had grown a rule for each bug: a rush, two wary periods, three floors for backlog, and two ways to decide that a path had grown. It could not go under 512 kbit/s, and learned a rate only by overflowing.
It steered by the round trip, so a queue on the way back slowed the way out. I wrote `link/rate_test.go` first, and ran it on the old code.

**Choice.** Acks carry a time of arrival, in two bytes. A lane that has more to send gets `carried × (loop + target) / (loop + queue)`, as in FAST TCP. The new rate comes from what was measured, and not from the present rate, so late news does not compound.

All figures are in virtual time, with 2% loss. Ranges are over 3 to 6 seeds, and most were taken before the last few changes.

| | Before | After |
|---|---|---|
| 4.8 MB on an idle tunnel of 50 Mbit/s: time; packets that overflowed | 0.94 to 0.97 s; 78 to 138 | 0.95 to 1.02 s; 0 |
| 64 kB on 128 kbit/s | 5.1 to 5.9 s; 91 to 120 | 4.8 to 5.1 s; 0 |
| 32 kB on 32 kbit/s, with 2 s of queue | 13 to 21 s; 252 to 343 | 10 to 12 s; 0 to 22 |
| 1 MB on a satellite of 3 Mbit/s | 3.4 to 3.6 s; 0 to 3 | **3.8 to 3.9 s; 0 to 12** |
| 64 kB on that satellite, in a mesh with no feed | 0.7 s | **1.4 to 1.7 s,** before long paths got a higher start |
| A feed of 0.7 Mbit/s beside 1 s of others' queue gets | 0.05 Mbit/s | All of it, after waits of 4 to 6 s at first |
| The same, with that queue on the way back | 0.05 to 0.1 Mbit/s | All of it, in 30 ms |
| A message beside a flood on 128 kbit/s with a deep queue, p99 | 7.3 s | 0.25 to 0.4 s |
| Both ends' time for one message of the feed on a LAN | 4.3 to 4.4 µs | 4.4 µs |

## What each later step gained

| Step | Case | Before | After |
|---|---|---|---|
| Packets that leave together show a least capacity | 4.8 MB on the tunnel of a quiet mesh | 1.7 to 2.7 s | 1.2 to 1.7 s |
| Backlog pauses for its own link's bursts | Overflows in 19 s of a merge both ways on 1.5 Mbit/s | 92 to 163 | 14 to 142 |
| A path that carries the same, whatever is offered, is full | Overflows in its first second | 36 to 84 | 0 to 28 |
| Time in the sender is left out, so a short stall spoils no reading | 4.8 MB through a relay whose passes take 15 to 40 ms | 2.0 s | 1.1 to 1.3 s |
| A full tunnel keeps 10% of repairs | Longest wait in a burst at 90% of its rate, mean of 12 | 313 ms | 207 ms |
| Repairs use `reedsolomon`'s vector code | Both ends' time for one message on a radio | 11.3 µs | 6.7 µs |

The busy relay is my guess at why the main job's tunnel carried 31 of its 50 Mbit/s in a drain: the starting rate is 32. I did not confirm that at full size. Nor did the second of silence in [that drain](draining-a-backlog.md) show on a link alone.

## What failed

- **Deciding that a queue is others' because giving way did not shorten it.** On 128 kbit/s, or while a path's rate kept falling, a link took its own queue for the path, and then filled 4 s of it. It now lets its packets land first. That costs two round trips: the first waits beside 3 s of others' queue went from 9 to 14 s.
- **The same test for backlog alone.** Its own link's live traffic held the queue up. The most that was in flight is now taken off.
- **Counting lost packets as carried.** That is right for noise and wrong for an overflow, where it gave three times the capacity.
- **One low start for every path.** A rejoin over 300 ms then missed the 5 s in three scripts. Long paths start at 1 Mbit/s or more.
- **An idle link learned from its neighbour's overflow,** and kept 1 kB/s for a minute.

## Left

- It is not one rule alone. The floor for the feed stays, since a busy emulator's delay looks like a queue, and so do the tests for a full path.
- Reads share the class of writes. They cross between sites only from a site that the feed cannot reach, which rations them itself.
- Two links that fill one path can still take each other's queue for part of it.
