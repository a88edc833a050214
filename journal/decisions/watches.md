# Watches

## The problem
Watchers must hear of merges, outlive a keeper, stay fresh, never go back, and cost a slow client's node a bounded amount.

## Options
Only the last was built.

| Option | For | Against |
|---|---|---|
| Hook each applied batch | Every value, at once | Parcels bypass it. Caches have no batches. The loop does the fan-out |
| Keepers push to caches | One message for a change | State for each cache, its own flow control, and a second copy of the rules for freshness and trust |
| **Long reads of a ring of changed rows** | An ordinary read, with all its checks. Pulling is the flow control | Gives the present value, so it may skip one. A `SET` is heard 0.1 to 0.9 ms after its answer |

The ring is 2 MiB and exists only while it is read. With it open, Apply was no slower that I could measure (648 ns against 712, on a noisy machine).
A reader whose position is lost brings the frontier that it has had, and gets each key whose state is beyond it. That one rule covers
a new keeper, an overrun ring and a slow client. With 2 million keys, a change came 0.26 s after the cache's keeper was killed.

## Telling a subscriber that its node is cut off
I reasoned from the clients' behaviour here, and did not test the losing options. An error out of turn is taken for another command's reply.
Closing the connection makes clients subscribe again by themselves, and some hide that from the app, which is a silent gap. So a
subscription stays, gets `stale` as a message, and catches up.

## What went wrong
- Patterns went with every poll, so they were capped at 16 KiB. 1,000 single keys were then widened to all keys, and writes fell from
  about 215,000 a second to 158,000. They now cross a link only when they change, and polls no longer sit in the queue of writes: 201,000.
- A call through a function value moved every parsed command to the heap. The allocation test for `GET` caught it.
- A sweep that met another keeper than the poll's tried again with no pause. A simulated run hung, most likely on this; it now pauses.
- Of four planted bugs, the storm test caught two: no join with what a cache has shown (8 of 40 seeds), and no search after a lost position (24).
  The other two, a straying cache's keys and a sweep's frontier, each have a test of their own.
