# A detour repeated and skipped the entries of a reader that has crossed a split

The audit found it in one run of `-plays errands -seeds 1 -roles auto`, in one reader: 36 entries came twice, and 823 never came.

| Time | What that reader got |
|---|---|
| 12 to 19 s | The south's entries, at the south, which was cut off |
| 19 to 49 s | `ERR this ID does not say which entries you have had`, on the other side. It kept its ID. |
| 49.9 s | `STALE … go on from ID`, 1.5 s into the merge of a file from the south. It went on from there. |
| 51.3 s | The south's entries again from the first, under second IDs, with no error |
| The end | Nothing more. It lacks what the other side added from the split until the detour. |

The manual promises that such a reader gets every entry once. The ID in the error seems to suit a reader that has all of this side's entries and none of the other's. This one had the reverse.

**Cause.** A reader whose ID was in no run here got the detour from the stream's tips. That is right for a reader from a time, which has had all that is here. This one's ID was another island's.

**Fix.** It is told to wait, or to go on from `0` and get some entries again.

**Test.** `TestAReaderFromAnotherIslandIsOfferedNoDetour` failed before. The random histories had missed it, since their readers never change sites.
