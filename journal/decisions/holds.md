# A blocked pop holds its job in its row

**Problem.** [Takings](pops-keep-their-jobs.md) gave a job two owners, a note with a copy and its ID's note, each with its own lifetime. Putting it back was a new write. Testers [lost jobs](../bugs/a-jobs-id-and-its-taking-disagreed.md), [undid deletes and other pops](../bugs/put-back-job-undid-other-writes.md), and [filled the mesh](../bugs/copies-of-done-jobs-filled-the-mesh.md) with copies.

## Options

A model of three sites ran all three, before any code.

| Option | In 100,000 histories |
|---|---|
| A taking keyed by its ID, that names its life | It undid a pop in 203, and a `DEL` in 156. |
| The same, and the job returns with its push's rank | It undid a pop in 15, and a `DEL` in 4, since a tomb is freed before the release comes. |
| The job stays in its row, beside a tomb that names the try | Chosen. No breach in three million. |

`docs/internals/data.md` has the rules. `ATOLL.POPPED` now drops a job when its key is deleted or expires, since it would have gone with its list.

## What building it changed

The model had no cut merges, bytes or speed. So `test/lives/holds.go` runs random histories on the real sequencer and store, with cut merges, lagging stores and IDs. 20,000 of those now pass.

- **One record, one removal.** Heads join their removals by dot. A `DEL` that ended two held lives in one write lost one of those at the next merge, and jobs came back. The explorer found it within 1,000 histories.
- **An add joins a held life even if that has a deadline, and takes the deadline away.** The model began a new life there. With `RPUSH`, `EXPIRE` and receipts that lag by ten pops, the head filled its 32 KiB within 1,000 jobs, and that test took two minutes. It now stays under 500 bytes. The price: until a split is noticed, such a push renews the other side's items of that life, and beats its `EXPIRE`, as a `PERSIST` would.
- **A held job that another type has beaten waits.** Listing it as a conflict at once would do so for a job whose receipt is on its way. Dropping it would lose one that is released. One whose life ran past its deadline is a conflict at once, or a `DEL` could not rid `ATOLL.POPPED` of it.
- **A hold's entry leaves the job's value out,** unless the push is a record that only some keepers may have.
- **A `DEL` after a read removes the other members one by one,** as in the model. Past 10,000 it is a plain one, and takes held jobs. This has [two open bugs](../bugs/holds-changed-other-merges.md). One removal that leaves out the held jobs' records mended both, but [shut a queue and stalled an island](../bugs/removals-that-spared-held-jobs.md), so it was undone. It is in `holds-spared-by-a-removal.patch`.

## Cost

`BenchmarkBlockedPop` times a host and a store on a push, a blocked pop and its receipt. These are three runs each, taken in turns on a crowded machine.

| Job | | µs | Allocations | Bytes logged |
|---|---|---|---|---|
| 100 B | Takings | 97, 102, 72 | 123 | 809 |
| 100 B | Holds, 16 receipts in an op | 185, 107, 115 | 183 | 836 |
| 100 B | Holds, each receipt alone | 262, 150, 126 | 244 | 944 |
| 10 kB | Holds, 16 receipts in an op | 268, 205, 175 | 189 | 20,538 |
| 10 kB | Holds, each receipt alone | 288, 198, 219 | 250 | 20,646 |

So a small job takes about 1.3 to 2 times the processor time. Takings logged 30.5 kB for a job of 10 kB. No client waits for a further round trip.

## Under faults

The two `_workers-…` scripts of `test/cases/clients` ran for a minute each, with and without splits, while nodes were killed and paused. Of 18,751 jobs none was lost. Seven came twice, all in one run with splits.
