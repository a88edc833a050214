# Runs that look the same: clocks

An island that has been wholly off must guess from its wall clocks how long that was. A merge with an island that kept running reveals the *sum* of its guesses' errors. So one guess can be checked, and of two, neither can. Times here are hours and minutes.

In all the runs, site a keeps running with the true time. Site b is cut off and loses its power at 0:00. It boots twice, and each time every machine's boot clock starts anew. Its first life lasts a moment.

## An earlier write stays the winner

Site a saves `k = a` at 0:30.

| | Run 1 | Run 2 |
|---|---|---|
| b first boots at | 0:05 | 1:00 |
| Its wall clocks then read | 1:00 | 1:00 |
| It saves `k = b`, stamped | 1:00 | 1:00 |
| It loses its power again, and boots with the link mended at | 1:10 | 1:10 |
| Its wall clocks then read | 1:10 | 1:10 |
| The later write is | a's | b's |

Site a has seen the same in both: silence from 0:00 to 1:10. Site b has read the same clocks and written the same bytes. Only the times between its lives differ, and nothing of it ran then.

Atoll goes by the stamps, so `b` wins and `a` is in the history. That is right wherever the wall clocks are. `TestTwoRunsWithTheSameClockReadingsHaveOneWinner` plays both.

The wall clocks need not have been put right. Let them read 2:05 at the second boot. In run 1 they have stayed 55 minutes ahead, and in run 2 they went wrong in the second outage.

If site a has been off too, one boot of each is enough, since no clock has run throughout.

## A key lives longer than its deadline

Take the same two runs, and let b's write be `SET lock x EX 1200`. Its deadline is 1:20 in both.

| | Run 1 | Run 2 |
|---|---|---|
| Its 20 minutes end at | 0:25 | 1:20 |
| At 1:10 the lock should be | gone | held |

Atoll holds it, since a lock must not end early. `TestOpenADeadlineFromAClockThatIsAheadGainsItsIslandsTimeOff` and `TestADeadlineLosesNoTimeThatItsIslandWasOffBeforeIt` are such a pair. The part of the error that a node can prove [is taken off](../bugs/deadline-outlived-its-clock.md).

## What does not look the same

"An island was off for an hour, or its clocks are ahead" is not such a pair once the islands meet. If b boots only once, the merge gives the error of every stamp since. Its keepers then restore a value that has lost by it (`data/record/misdated.go`).

At first that covered only plain strings and deletes, in one run of the keeper, with no node away. These were added:

| Case | How |
|---|---|
| A counter | Its total is restored. An absent island's increments of it then go to the history, as they would have under the wrong winner |
| A member | The same restore runs on its row |
| A deadline by the wrong clock | It moves by the error. If the later value has expired, the winner is deleted |
| Every keeper of b has restarted | They save which logs that clock has stamped, and any work that is left |
| A known node is away | The restore has its value's true time, so it beats no later write there. The pass is made again when such a node returns |

`TestALaterCountMemberOrTimedValueWinsAfterARebootWithWrongClocks` and the three tests after it failed before. Each return of an awaited node costs b's keepers one more scan of their store.

In these cases the nodes could know the true order as well, and still leave the earlier write as the winner:

| Case | Why it is left |
|---|---|
| The key is written between the merge and the restore | An app has built on the winner, which shows for about a second |
| The key has a pin, or is a collection on one side and of another type on the other | The restore has no form for them |
| The winner was stamped ahead, and a third island has a still later write | The restore must rank above that stamp, and does not say its own true time |
| Two sites had wrong clocks | Each knows only its own error |
| b booted twice, and its write is stamped after any time at which it can have been made | Only the last guess is corrected |

These remain a known wrong answer. The loser is always in the history, and all nodes agree.

A restore cannot mend them, since it makes a new write out of an old one. The way on is a record that says "these records of mine were stamped so much ahead", which every node applies when it ranks them. That changes the join, and a version must not fall when it does. So it needs a model first, and was not tried.

## Second reading

A model that wrote none of these tried to tell each pair apart, on paper.

| Pair | Verdict | What was tried |
|---|---|---|
| An earlier write, after two boots or with both sites off | Stands | Files' times and the battery clock are the wall clock again. Site a bounds b's stamps only by 0:00 and 1:10, and 1:00 is within that. |
| A key that outlives its deadline | Stands | The same readings. Ending the lock would be wrong in run 2. |
| An earlier write, after one boot | **Does not stand,** as the section above says | The merge gives the one error. The guarantees had listed it as a limit, and now list only the first pair. |

One more pair stands. A far site's link takes 350 ms each way, or 600 ms out and 100 ms back. Each round trip is the same, and so is each reading if its clock differs by 250 ms. So in a split its stamps can be off by half the difference.
