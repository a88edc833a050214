# What a new tester found in streams, carrying and lost collections

The tester was a model that had not seen the project. Real processes shared three cores of a busy machine.

## A restored stream misled its readers

**Problem.** A stream of 16,000 entries, with one split in its past, was restored to a new mesh twice. A reader that ran meanwhile got 14,192 and 15,892 entries. One that started afterwards got 28,000, both times.

Batches overtook each other, and a reader passes a gap. A file also has the rows of the graph after the entries, so the host joined runs that were joined already. The first try showed neither, since no reader ran and the graph came right behind the last entry. A group's 10,000 pending rows lie between them.

| Option | Verdict |
|---|---|
| Load the graph first | Not built. A reader would follow a link past entries that are still to come. |
| Leave the graph out | Not built. An island's entries would lose their order, and old IDs their meaning. |
| The host tends no stream that is being loaded | Not built. An interrupted restore would stop its readers. |
| Load each row of the graph just before its entries, one batch at a time | Chosen. Every part is then a state that the stream could have had. |

Every reader now gets 16,000. The property test restores each history row by row beside a reader and a writer, and 1,004 passed.

It costs time. 100,000 entries took 2.1, 2.3 and 3.1 s at the host, and now take 4.4, 4.7 and 4.7. From 50 ms away, one run each, 5.3 s became 17.2.

## A lost collection was listed only once archived

A backup just after a merge had none of its members. An inspection now also reads the hidden rows of a contested key, and a snapshot keeps their index. The property test requires that archiving changes no list of conflicts, unless the key expires in that batch. 20,000 histories passed.

On real processes, a backup that began as a hash of 60,000 fields lost had all 60,000. It took 26 s, and 25 s once they were archived.

## Archiving made a conflict of the winner

The host wrote the winner again under its own record: a string to raise its version, and a row to drop what its head hid. A successor that was still on its way had not seen that copy, and so beat it.

| Option | Verdict |
|---|---|
| A copy is never a loser | Not built. The value would vanish if a third island beat it. |
| A copy is no loser beside a later write of its original's log | Not built. It misses a successor from any other log. |
| Leave the winner as it is. A string's version rises by a sibling that has ended, and so has no value | Chosen |

A record must replace its own log's writes. So the copy remains if the archiving host's log wrote the winner, and an island that is still away has replaced it. That has an expected failure.

Two ways to mend that were built later, and neither was kept. Each mended the expected failure, and passed the random histories.

| Trial | Why not |
|---|---|
| Write no head if that would need a copy | A third island that still showed a member lost it with no change of version, which `WATCH` would miss. `TestAMemberThatAnotherIslandHasArchivedGoesWithANewVersion` now catches that. |
| The join takes the value out of a copy whose original the other state has replaced | A counter stayed listed, since its copy does not name the write that it copies. A store also drops an original for the list of survivors, and by my reading could then lose a live value. A record would no longer decide its own content. |

Archiving only while no node is away was weighed on paper. It would keep a lost collection in memory for as long as one cache is off, and a split in that moment would still give the conflict.

## What held

| Check | Result |
|---|---|
| Three sites and 64 trips, in four runs, against a model of what each site knew. Counters, strings, hashes, sorted sets, deadlines, a stock, a stream with groups, revoked users and 1,500 deleted keys, which two runs had freed. Files came twice and out of order, with kills, brief links and a last real merge | No difference in a value, a loser or a login. Stocks were taken from but never run out. |
| A file of 100,000 keys, with the carrier or its whole site killed three times | All of it or none |
| Sites founded apart; users with part of the keys or commands | As the manual says |
| Three runs of 90 s with splits, kills and pauses: six writers, five readers, three consumers | Each reader got each of its run's 9,046 to 10,784 entries once. The group got all, with 57 repeats in all. |
| Five folders of each of `cec2211` and `6aed5c2`, stopped in a split, and opened and merged by today's build | 3,008 keys had the same values, versions and conflicts, and merged as the old build merged their copies. Backups and tokens worked. |
| The package, unpacked outside the checkout | Its drill passed. |

One misdiagnosis is left. Seven seconds after a link's round trip rose to 500 ms, the status called 488 ms of it a queue.

## A second reading of three tests

- **The carrying storm calls a carry turmoil.** Accepted, for values only. Turmoil also waives progress and the lone node's refusal, on every node, and covered 28 of 200 s in eight seeds. So this storm says nothing of waits during a carry; `TestAFileHoldsUpNoSiteThatItHasYetToReach` does. With a receiver that dropped the keys whose last byte divides by four, 3 of 12 seeds failed, and none without.
- **Half of the audit's transactions became scripts.** Both forms meet the same checks, but `MULTI` was tried half as often. The client now runs twice as often, which restores that.
- **`SET` over a hash lists no field that it saw.** Right. A write replaces what its island had seen, and `DEL` already did so. The unseen field is still required.

## Later: a stream that lost to another type

Its rows could only be restored one by one, those of its graph and groups too. That gave the right stream in the test, but nobody would do it for a thousand entries. `atoll conflicts restore-stream` feeds them to the loader of backups, and dismisses them afterwards. One op at the host was the other way, and would have stopped at 10,000 rows.

The new HTTP route for scripts found one more fault. A script that wrote, and then returned an error that starts with `NOAUTH`, got 503, which says that nothing has happened. It now gets the prefix `ERR`, as `TRYAGAIN` did.
