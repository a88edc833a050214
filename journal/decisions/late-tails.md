# A tail that turns up late gets no answers

**Problem.** A standby may hold batches that its host never committed. If the next epoch opens without that standby's report,
they arrive after the new host has ordered other writes. Both survive as siblings, so nothing is lost. But two increments could
both be answered from the same base in an island that never split. The simulator found it in 4 of 102,000 seeds.

**First fix: the requester decides** (`1708e26`). It answers from an old epoch's batch only if the next opening had taken it over.
The four seeds passed. The next 25,000 found three more, each another way round it:

| Seed | What happened |
|---|---|
| 404358 | The late batch overtook the opening, so the requester still took its epoch for the current one |
| 404604 | The host had proposed the tail, and ordered its first write before it had applied it |
| 415576 | Two host changes in 210 ms. The middle epoch never caught up, and its standby's report left out what it was waiting for |

**Chosen: the host decides too.** Only it knows what its writes built on. A tail that it had not heard of and that comes after its first write is proposed without
answers, so those writes end uncertain. One that comes before is applied first. And a report passes on the holders that its epoch
was still waiting for, apart from other islands' backlog, which no host should wait for.

**What failed.** Stripping the answers of every tail after the first write made two merge tests uncertain, since another island's tail is rightly
concurrent. Keeping them for any tail that the opening listed left a gap: a host could take its own island's tail for another's. A scripted test
failed on 10 of 10 seeds.

**Closing it.** A late tail keeps its answers only if it is foreign *and* its epoch's host reported in the same call, so that island was alive until the
merge. An early one keeps them unless a later epoch wrote without it. My first version lacked the second half of the first rule, and seed 404604 failed again:
only a follower knew that one epoch had succeeded another. A follower now tells a caller that has missed an epoch.
The price is an uncertain answer when a host dies during a merge.

**Not chosen:** always waiting for the old standby, which costs an outage whenever it has really died.

**A trap in checking such fixes.** One more byte in a message moves every later packet, and the seed passes by luck. 415576 did. I
confirmed it on the failing commit, with the fix switched on for that one epoch, and the same epochs in the log.

## A planted bug that no seed catches
`order-before-catching-up` still disables its guard: four scripts fail with it, one because two increments both give 1. No seed in 4,000 does.
Probably, though I did not measure it, the host's wait for tails now covers the common case. `plant` now also runs a script for this bug.

## A late tail that would win

After a crash of both leaders, nobody knows whether the tail was saved. A later `SET` beats it by its stamp, but later increments did not. Only the last option was built.

| Option | Verdict |
|---|---|
| Discard it once its host is back without it | The standby may return first, and the host never. An old disk at the host would lose a saved write |
| Put the whole tail in the history | If the host's disk is gone, saved writes to untouched keys would stop showing, and a take or a stream's entry has no place there |
| Take it with the conflicting entries emptied | Another island may hold the real records under the same numbers |
| Confirm only once the standby has synced that the batch is committed | A late tail is then never a confirmed one. It puts a message and a sync on every write, and a batch that both had synced would still return |
| Pin every increment of an island that lost both leaders | It would beat the other side's confirmed `SET` in every such split |
| **Restore each count that the tail would beat, and then take the tail as it is** | Chosen |

The restore has the stamp of the last increment, so it beats no later write of a third island. It comes first and has seen the tail's write, so the late value is never shown. If the tail was confirmed after all, one of two confirmed writes goes to the history either way, and it is now the earlier.

**A wrong guess.** The journal said that a test with a confirmed write left the same disks as the crash, so that both needed one answer. They differ: there the standby has noted the commit, so the write comes by a merge and still wins. Only a crash within its 20 ms leaves the same disks.

**Cost.** None without a late tail. With one, the host waits for one commit.

## What crashed keepers had shown

If the host had synced too, the write was no tail. It came back by a merge, and 100 beat 41 in a mesh that never split. So it did after a power cut of the host's site. No disk says whether the `OK` had left. But if it had, one of two confirmed writes goes to the history anyway, so 41 is right in both runs.

| Option | Verdict |
|---|---|
| Put a log's last batches back in the tail at each start | A keeper would no longer hold all that it had shown, on which freshness rests. On paper |
| Restore the counts after the merge | 100 would show for a second, and a busy counter would build on it |
| Have the island's increments void the lost epoch's last writes | It changes the join, and costs bytes in every split |
| **The returning keeper offers those batches as a late tail, before it hands anything on** | Chosen (`role/member/last_writes.go`) |

A write of a real split must still win. So a keeper's disk lists the keepers in its view, those that have left it, and what it held when the last one came. It offers only later records, and only to an island that has none of those that left.

**What failed.** Two keepers that returned together each waited for the other's parcel. They now hold parcels back only until the host has the batches. And a proof's records name the host's whole log, so they cannot say when a restore has come. The copy's own proof of freshness does.

**Test.** `TestWhatOnlyCrashedKeepersHadSavedUndoesNoLaterWrite` reads on every node throughout.

**Cost.** A keeper saves `meta` when another leaves its view. After a start it keeps its log's last 4 MiB until the first proof. A host that needs its copy gets that up to a grace later. A confirmed `SET` loses to later increments if its side crashes before it has saved word of the split.

**If the others have restarted too,** the best of the crashed keepers is the host, and there is nobody to offer the batches to. But it waits for the others' records before it orders anything. So it makes the restores itself, for its last batches that a keeper with records of its own lacks, and gives no proof until they are saved (`TestWhatOnlyCrashedKeepersHadSavedUndoesNoLaterWriteAfterAllRestart`).

**If one of the others is the host again,** it gives no proof until it has the crashed keeper's records, so that keeper could not tell what to offer. It now goes by the opening: if the host has records that it lacks, the host had gone on, and it offers those that the host lacks (`TestWhatALesserCrashedKeeperHadSavedUndoesNoLaterWriteAfterAllRestart`, 5 of 5 seeds failed before). After a plain power cut one of the two has all that the other has, so nothing is offered or delayed.

**Left.** The rule of merges still holds if the returning keepers first open an epoch of their own. So it does if they have over 4 MiB that the host lacks, or a checkpoint has taken those batches out of the logs.
