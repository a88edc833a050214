# One mechanism for reads that show no half of a command

**Problem.** `MGET` showed half of an `MSET` in four ways, each with a script that was expected to fail. Three had one cause.
A value had room for [one tie](../bugs/backup-in-a-cut-merge.md). When a [second `MSET`](../bugs/second-mset-hid-the-first.md) or [a rival one](../bugs/set-of-a-conflict-dropped-the-losers-tie.md) needed another, a keeper's memory of the merge stood in.
A restart lost that memory, and a third site never had it. In the fourth, a cache's plain `SET` went [through the other side](../bugs/set-through-the-other-sides-keeper.md), and so had no tie at all.
An increment also made no tie, so a transfer of two increments would have torn as soon as transactions came.

## The mechanism

A value's ties are now a small set of record ranges, in its state. In each log they run from the key's first write of several keys to its last.

- A write takes over the ties of every sibling that it replaces, less the records that no member of its island has.
- An increment or a condition also keeps all the ties of the value that it built on, whether the island has them or not.
- A write of several keys extends its log's range to itself.
- A read of several keys is refused if the copy lacks a record in one key's ties, and another key has not seen past that record. A snapshot marks such a key.

The reader needs only the states and the copy's frontier, and both are on disk. A merge's list of keys can clear a record that did not touch a key. Losing that list refuses more reads, and never serves a torn one.

**Deleted:** the lease's memory of what was ordered in a merge, `Gate.replaced`, the host's choice of one tie among siblings, and `Opening.Common`.

**The fourth way** needs the `SET` to see its own side's write. A node that passes a write on names the records of its own side that the next node lacks (`Request.Follows`).
The keeper asks for the key's state in those, as it does for an increment. That is empty unless a write crosses to the other side of a merge, so other plain `SET`s ask nothing. It also removes a false conflict.

## The contract for transactions, scripts and collections

A command that writes several rows must:

1. Be one request, so that its records are in one batch.
2. Set `Op.Several` on each row's op. Sets, deletes, increments, conditions and restores may be mixed. A command of one row must not set it, and then costs nothing.
3. Write a row whose new value was computed from its old one as an increment or under a condition. An unconditional `SET` or `DEL` says that the old value does not matter, and frees the row.

A read of several rows must:

4. Take their states at one instant of an intact copy, give each to `Tear.Add`, and refuse if `Tear.Torn`. Deleted and missing rows count, since half of a command can be a delete.
5. If it cannot name its rows, as in reading a whole hash, refuse if `Gate.Parts` is true of any row, deleted ones too. A row that has not come yet cannot be asked about.

A deleted row's marker carries ties, so it may go only once every node has the records before it.

It then holds that no answer has a value which rests on a command beside a row which that command has yet to change. Two things are not promised.
An island that lacks a command can free a row by setting it. And rows merge one by one, so another island can win some rows of a command and not others.

**Size.** A key has at most 8 ranges for each log in its context, and one unless a host lacked records between its writes. That does not grow with the number of writes or of rows.
Past 8 the oldest two are joined, which can only refuse more.

## Options

| Option | Result |
|---|---|
| Refuse any key whose context is past a missing record | Closes three ways in six lines. But one increment in a cut merge refuses its key until the heal, and five tests failed by refusals |
| A list of each write of several keys | Exact, but a busy key's list has no bound. Pruning it needs to know what every node has, absent ones too |
| Only the last such write in each log, standing for all before it | Not built. An island that continues a log with a hole could not free a key, since it cannot say "after the hole" |
| Prune what both sides of a merge had | Not built. A third site that left earlier lacks those too |
| Have every plain `SET` in a merge ask first | Not built. It would put a round trip between sites on the main write path, until the list of keys has come |
| Ranges | Chosen |

## Measured

Bytes for each of 200,000 keys of 12 bytes with values of 17, in memory and in the last write's log entry:

| Writes of the key | Memory before | After | Log before | After |
|---|---|---|---|---|
| `SET`, `SET` | 59.1 | 59.1 | 40 | 40 |
| `MSET` | 58.6 | 58.6 | 43 | 43 |
| `MSET` twice, or five times | 59.1 | 63.0 | 43 | 49 |
| `MSET`, `SET` | 70.9 | 63.0 | 47 | 47 |
| `MSET`, `INCR` | 95.1 | 95.1 | 63 | 63 |

The fourth row gains because the store's short form now has room for a range. A host's plain `SET` makes 2 allocations as before, of 349 bytes in place of 332.
It took 1,474, 1,571 and 1,431 ns, against 2,067, 1,526 and 1,356 before, on a machine too busy to tell them apart.

`TestNoReadShowsHalfOfACommandInCutMerges` cuts merges among three sites at random, restarts keepers and moves caches. Its oracle works out exactly which commands each value rests on, from the hosts' records and the true islands.

Before the change it failed on 19 of 20 seeds, also with only `MSET`s as the writes of several keys. Most of those were keys that a snapshot would not have marked, and some were reads.
In those 20 seeds 68% of reads were served, and 68% in the first 60 seeds after the change. The causes of the refusals were not counted.

Sweeps of the new mechanism failed twice in 660 seeds:

- **The oracle was wrong.** It took 2 s after a link came up for the time by which two sides have met. One meeting took 2.8 s, and a `SET` in it was rightly one island's own. It now uses the simulator's record of meetings, and allows the host 0.3 s.
- **The host freed a key too soon.** In the first 7 ms of an epoch, the only holder of a record had not yet given its account, so the record counted as absent. Now none does until every member has.
  `TestNothingIsOutOfTheIslandUntilEveryMemberHasGivenItsAccount` covers that. A `SET` in those moments frees no key.

After both changes, 280 unused seeds passed. Of their 8.2 million reads 66% were served, and 59,429 found a copy with half of a command. None of those was served.

**Cost.** A range also names other keys' records. So a key with one `MSET` before a missing backlog and one after it counts as ahead of that backlog, unless the keeper has its list of keys.
After a restart in a cut merge, such a key is refused beside others, and named by a backup, until the heal or a `SET`.

**Left.** A value that disk format 5 saved has only its one tie. Release 0.4.0 rewrote those with no mark, so any value may be one. A trial tied every value to all its key's past. Two tests then failed, since a cut-off site could not read keys together that it had set itself. It was not kept.

If a cache's own keepers are all off for over 2 s, their records are across a split, and its `SET` is the other island's own write.
