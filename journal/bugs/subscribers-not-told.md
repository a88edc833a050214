# Subscribers missed events, and were not told

**Found by** model-run testers of clients and of limits, in four cases.

| Case in `cases/` | How it showed | Cause |
|---|---|---|
| `watches/events-skipped-on-keeper-change` | 14 to 20 deletes with no event | A new keeper has another change log, so it gives each key's last event |
| `watches/keeper-events-lost-in-swap` | 5 to 10 deletes with no event | Live batches passed a gap. The late write changed no version, so it was not logged |
| `watches/subscriber-never-catches-up` | `stale`, and never `fresh` | A sweep sent over 2 MiB of patterns, which a cache refuses |
| `watches/second-subscribe-never-stale` | No `stale` on a lone node | It went only to the channels of that moment |

**Fix.** One rule: a subscriber gets an event for each write, except between `stale` and `fresh`. The store changes a bit of the reader's position wherever it may have left out a write of a wanted key: in a search, for an overtaken write, and for a state from a parcel. The hub sends `stale` when the position's log changes, and when a subscriber has no room. Parcels, an overrun log and a slow subscriber had the same fault, and no case.

A sweep widens its patterns as a poll does. A connection remembers that it is stale, and tells each new channel.

**Tests.** `TestASubscriberThatMissesAnEventIsTold`, `TestASlowSubscriberOfManyLongKeysIsToldAndCatchesUp` and `TestASubscriptionAddedDuringAnOutageIsToldOfIt`.

**Cost.** More `stale` messages, for 0.2 s or longer each. All subscribers of a node get them, if any listener there wants the key. No message between nodes changed.

**Not built.** Logging the late write's own event would give `del` last for a key that exists. A new log for each gap would restart the search at each one, and hold up watches.

A live write that overtakes a merge was [mended later](merge-overtook-a-subscriber.md).
