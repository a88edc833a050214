# A detour repeats the entries of a reader that has crossed a split

**Open.** The audit found it in one run of `-plays errands -seeds 1 -roles auto`, as 859 misses of `follow`. One reader was traced.

| Time | What that reader got |
|---|---|
| 12 to 19 s | The south's entries, at the south, which was cut off |
| 19 to 49 s | `ERR this ID does not say which entries you have had`, on the other side. It kept its ID. |
| 49.9 s | `STALE … go on from ID`, 1.5 s into the merge of a file from the south. It went on from there. |
| 51.3 s | The south's entries again from the first, under second IDs, with no error |

The manual promises that such a reader gets the older entries once. The ID in the error seems to say only that they are still to come, and not how many of them the reader has had.

The cause was not traced in the code, and there is no case yet. A merge over a thin link may do the same.
