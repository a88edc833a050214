# A split that cuts a merge short can swap one writer's entries

**Found by** a model-run tester of the core. 0.4.0 has it too. The rest, which this page leaves open, was [fixed later](../decisions/stream-readers.md).

**How it shows.** A far app adds entry 2 in a split, and 3 under the common host, before the merge has brought 2. A second split follows. The host's side reads 3, and gets 2 only at the next heal. In that next merge the writer's own group can get the newer entry first too, probably for the same reason.

**Cause.** Entry 3 [waits](../decisions/streams.md) while 2 is on its way. Once 2 is out of reach, the host lets its readers go on.

**Fix for a short backlog.** If the app's node has rows that the host lacks, a plain `XADD` now waits briefly while the host fetches them, as a rough trim does. With up to 4 KiB of them, entry 2 is logged before 3, and a reader gets 1 to 5 in order after the cut. With 8 KiB it still gets 1, 3, 4, 5.

**What that broke.** A request with `XADD`s to 200 such streams waited for one fetch after another, and was refused after 1 s. A request now waits for optional rows only while it has 0.5 s left (`TestAnXAddThatWaitsForItsWritersEntriesIsNotRefused`). `TestAReaderGetsOneWritersEntriesInOrderThroughMerges` has no queue, so it dropped the `XADD` that waited. It now runs that once more, as a host does.

**Cost.** The first such `XADD` to a stream took 90 ms in place of 30, over a link of 20 ms.

**Why the rest stays.** Let an app of the host's side add 4 after 3, before the cut. That side now has 3 and 4, and cannot get 2. Its reader can be given:

| Answer | What it breaks |
|---|---|
| 3, 4 | The writer's order, as today |
| 4 alone | The order of the island that saved both |
| Nothing | The app's own write, for as long as the split lasts |
| `STALE` | A cut-off site serves its own data |

The only way round is never to save 3 before 2 has come, and the manual promises that `XADD` goes on in a merge. Today's answer loses nothing, and each reader still gets each entry once.

**On the writer's own side.** A recorded run found a second form, in 5 of 20,538 checks. An entry of the merge follows the host's side's backlog, which the writer's side has yet to get. After the cut, that side's readers pass over it, and get the writer's next. The simulator gives 1, 3 with and without the fix above (`TestOpenACutMergeSwapsAWritersEntriesOnItsOwnSide`). No fix was built. Giving the entry would swap it with those that its island had saved before it, and holding back the next would stop the side's readers for the whole split.

**Tests.** `TestACutMergeSwapsNoEntriesOfAWriterWithAShortBacklog`, whose steps gave 1, 3, 4, 5 without the fix, and the case `record/cut-merge-swaps-one-writers-entries`. `TestOpenACutMergeSwapsTheEntriesOfAWriterWithALongBacklog` has the rest.
