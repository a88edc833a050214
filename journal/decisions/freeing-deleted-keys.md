# Freeing deleted keys

**Problem.** A deleted key kept its name and state for good: 203,200 deleted sessions filled a store of 16 MiB. With expiry, every session and rate limit does that. But the marker does four jobs. It beats an earlier write in another island, it tells an old copy that the key is gone, it keeps the key's version from falling, and it is the base on which two islands' increments add up.

## When

Never by age. A host runs rounds on the roll call that already answers `NOT_SAVED`: each keeper holds what the host did, and the host holds all that each known node has, tails included. Caches count, since an island of caches can save a `SET`. The floor is the records of the round before, so every known node also holds the writes that were made without knowledge of them, and any later host may act on it.

Rounds start at 1,000 new markers, or after 10 minutes, so a mesh that deletes little pays nothing.

## How

| Option | Verdict |
|---|---|
| Each store drops the markers in the floor by itself | No record for each key. But a forgotten node's write then meets the marker on one keeper and nothing on another, and they differ for good. Dropping by sibling is not confluent either, once a store skips a floor. Rejected on paper. |
| A host logs an empty state for each key, and stores drop that once it is in the floor | Chosen. The first step is an ordinary write, and the second changes nothing. It costs one more record for each deleted key. |

A copy without the floor (an old disk, a forgotten site) must learn of deletes that no longer exist.

| Option | Verdict |
|---|---|
| Drop its copy and fetch anew | Loses its own writes. |
| Drop all that is in the floor, then import the whole store | Its keys go missing for a while, and it serves reads meanwhile. |
| Send the whole store, and sweep the rows that it did not confirm | Races with live batches, and sends values that the copy has. |
| Send the list of writes in the floor that are still live | Chosen. It is a byte or two for each key before compression, and true at any time, so a replay or a relay needs no care. |

## Versions and increments

A missing key's version must be above every freed marker's, so it comes from the floor, and a key that was never written has it too. A counter that starts from nothing must then rank above that, and below any concurrent `SET`. So the floor has the times of its last seven rounds, and each use is two rounds behind the one that it relies on. A counter gets a blank base at one of those times, which takes in the increments on the bases that a host two rounds behind could have chosen.

`TestFreeingChangesNoAnswer` runs every write on two stores, one of which frees nothing, with three hosts that hear of each other at random. It found both of my wrong guesses:

1. *Counting on an expired marker can keep its own rule.* That base ranks by the old value's stamp, so the version fell when another host had freed the marker.
2. *So give it a blank base as soon as any other marker gets one.* The blank base then took in another island's copy of the expired marker, with its deadline, and the new count expired at once. An expired marker now waits two more rounds, and its blank base keeps the era.

Marker stamps that a wrong clock has put ahead wait for their time. If the mesh clock is set back, the floor's times start anew, and missing keys' versions fall once. Keeping them would freeze the stamps of all new keys for as long as the error, and the later write would no longer win.

## A forgotten node's own writes

The first version let a forgotten site's `DECRBY` on a deleted value bring the key back, as 37. A store with no sibling for the key can tell, since the base is in the floor. It now takes that write as an orphan loser, and the record that archives it ends it on the other side.

## Memory

Rows are reused, since renumbering 2 million under the lock would take too long. The index counts the keys that have passed each bucket, so that one can be removed. With only that, 500,000 deleted keys still left 7 MiB in rows and buckets, so tables now shrink and empty pages of rows are given back.

Ten million keys of 33 bytes with `PX 1000`, on three keepers and a cache that shared four busy cores: 328 s, with the store between 16 and 50 MiB and each keeper between 66 and 120 MiB resident. 16 s after the last write the store had no marker and under 1 MiB. `BenchmarkApply` and `BenchmarkCommands` showed no change beyond that machine's noise, which was 40%.

**Pace.** The first rule was twice the recent rate of deletes, and at least 2,000 keys a second. A backlog of a million then took eight minutes, and after a burst the remembered rate filled a link of 2 Mbit/s until the far site refused reads (`TestTheBacklogOfAnAbsenceIsFreedAsFastAsTheLinksAllow`). Rounds already measure how far the slowest keeper lags. So the rate now rises while keys wait for it, and halves after a round that took 0.2 s more than the quickest. The run above had the first rule.

## Storms

Ordinary storms seldom leave a marker alone for long enough, so `TestFreeingChaos` writes its keys in shifts and mends the mesh between faults. With the survivors, the cache's floor or the blank base broken on purpose, it fails 3, 3 and 1 of 40 seeds.

About 1,650 such storms ran to their end as the code changed, and 700 ordinary ones with freeing on. None lost a write, brought a key back or lowered a version. They found that a marker which was stamped ahead was left behind, and that each new host ran needless rounds, which raise missing keys' versions on a quiet mesh. In one the judge held a refused `DEL` against an island of two caches, which had no keeper to ask. I did not find why it missed that.

## Left

- **Markers do not shrink while a node is away.** A hash in place of the name would save about half of a usual marker. But every miss would need a second lookup, the absent node would have to find its keys by their hashes, and watchers would lose the names. Not built.
- A forgotten node's `SET` won over a later delete that had been freed, and its increments of a missing key did not add up. Both were [mended later](../bugs/forgotten-site-undid-a-delete.md). Its new keys' versions are still below the missing key's.
- No round ends unless all known nodes are in one island at once.
- A record that is lost for good leaves a hole in its log. Keys that the log wrote after the hole are not freed, since the lost record may yet turn up.
- A key with a dismissed conflict keeps its marker.
