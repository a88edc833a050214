# A detour repeats and skips the entries of a reader that has crossed a split

**Open.** The audit found it in one run of `-plays errands -seeds 1 -roles auto`, in one reader: 36 entries came twice, and 823 never came.

| Time | What that reader got |
|---|---|
| 12 to 19 s | The south's entries, at the south, which was cut off |
| 19 to 49 s | `ERR this ID does not say which entries you have had`, on the other side. It kept its ID. |
| 49.9 s | `STALE … go on from ID`, 1.5 s into the merge of a file from the south. It went on from there. |
| 51.3 s | The south's entries again from the first, under second IDs, with no error |
| The end | Nothing more. It lacks what the other side added from the split until the detour. |

The manual promises that such a reader gets every entry once. The ID in the error seems to suit a reader that has all of this side's entries and none of the other's. This one had the reverse.

The cause was not traced in the code, and there is no case yet. A merge over a thin link may do the same.
