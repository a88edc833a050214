# An answer shows only rows that its keeper holds, or that come with it

**Problem.** A script, a read in a transaction and a group answer from the host's rows. In a merge the app's keeper may lack those, and a split can keep it so. The keeper used to note such collections after the answer, and refuse them until it had the records. That note had two holes, and a price:

- It went by what the host had said that it held, 100 ms before. With a steady writer, `HLEN` went back in 7 of 12 trials.
- It was saved within a second, so a crash forgot it.
- After a cut, the site refused the collection until the heal.

| Option | Verdict |
|---|---|
| Sync the note before the answer, and note all that the island has | Closes both holes, and refuses more. Not built. |
| Refuse any such command until the keeper has the records | Scripts on a small hash would stop for each merge. Not built. |
| Log the rows that the keeper lacks in the answer's own batch | Chosen. The keeper syncs that batch before it answers. |

The request says which of the collection's records its keeper holds. The host compares that with its own head, so no proof can be late. A request that says nothing stands for just what the epoch's opening names.

- A read of named members, and a group's delivery, log those rows, in a collection of any size.
- Any other read logs all the rows that differ, once for each keeper. With over 32 KiB of them, or over 128 KiB in all, it gets `TRYAGAIN`.

**The removed members.** This option had been dropped on paper, since no index of the host's lists a removed row. The keeper has their names, though. It sends those that its missing records may have changed, once, and the host keeps the list for the epoch.

**What it deletes.** The notes in the store, their rules in the node, two kinds of message between caches and keepers, and their part of the saved floors.

## Costs

- A script that reads a range of a large collection now waits for the app's own site to get the other side's changes, not only for the host.
- Until a keeper has the merge's list of keys, it takes every collection that the host has written since for changed.
- Outside a merge nothing is sent, and a query does one more subtraction of ranges.

## Writes that pick their members

A pop, a removal by range, a `…STORE` and a `COPY` at first logged only what they wrote. So a pop gave the second member while the app's keeper still showed the first, which the other side had removed. They now follow the same rule as reads (`TestAWriteThatPicksMembersPassesOverNoneThatItsKeeperShows`). A `RENAME` does not, since it leaves nothing to show.

The price is that they wait, on a large collection that has changed, for the app's own site and not only for the host.
