# A deadline from a wrong guess outlived its clock

**Found by** reading the code, and then scripted. A cut-off site reboots with wall clocks an hour ahead, and gives a key 30 s. The merge drops that clock, and the key lived for an hour more.

| Option | Verdict |
|---|---|
| Judge each deadline by an offset for its clock's setting | Exact at once. But every read, the sweep's index and each cache would need the offsets. Rejected on paper. |
| Have the host shorten any deadline whose write is stamped in the future | A write can inherit such a stamp, and its key would end early. Rejected on paper. |
| The keepers whose own clock went back bring those deadlines forward | Chosen. They know the error and have the keys, and it takes only ordinary writes (`role/member/dropped_clock.go`). |

Each write names the deadline that it replaces. So a renewal is never cut short, and two keepers cannot move a key twice. A version would not do, since a busy counter's never holds still.
Only a guess that the new clock did not go on from is corrected, so a clock that has lost time moves no older deadline. Keepers wait 5 s, since the host may yet take their clock.

**Test.** `TestADeadlineKeepsItsLengthWhenItsClockIsDropped`, seen to fail without the fix.

Keys still stayed an hour late if the island's keepers crashed in those 5 s, or if it had only caches, which dropped their copies first. The error is now saved in `meta`, and a copy stays until its walk ends. `TestADeadlineKeepsItsLengthThoughNoKeeperOfItsClockRunsThroughTheMerge` failed in both ways before.

## An island's earlier guesses

A key from the guess before the last kept its whole error, since a node knows only the sum of its guesses' errors. But a guess can have added no more error than the time that it added. So the sum, less the later guesses' steps, is a safe part of an earlier one's.
A node now keeps a reading of its last 17 settings in `meta`, and each gets its own lead (`Reading.Leads`). `TestADeadlineFromAnIslandsEarlierGuessKeepsItsLength` puts the error in the first guess, the second, and all of three. Giving every setting the whole sum would end the second case's key an hour early.

## A clock that is set back

The host's correction of a mesh clock that was a day ahead lowered missing keys' versions.

| Option | Verdict |
|---|---|
| Keep the floor's times | All new keys would have one stamp for a day, so the later write would not win. On paper. |
| An era ahead of the stamp, in every version and write | A new merge rule, and a larger string for good. On paper. |
| Let stamps run slowly until they are right | A ceiling of 1.8 s would last longer than that. On paper. |
| Stamps never step back. Only the times that apps see do | Chosen (`fresh.SetBack`). Two places show such a time: `ATOLL.CLOCK`, and a conflict. |

`TestAClockThatIsSetBackLowersNoVersion` also reboots the mesh, and checks a deadline and a later merge. It needs 6 hours, so it has run only in the simulator.
`ATOLL.ADDCONFLICT` now takes a time that is before its version's stamp, and saves the stamp. So another mesh lists that conflict with the uncorrected time, and a restored counter can get the time of its last `SET`. After two steps back, the conflicts from between them have it too.

## Left

- A key that is due in the first seconds after the merge ends only when the walk reaches it. That looks at up to 100,000 keys a second.
- A key still gains the time for which its island was off, up to the clock's error (`TestOpenADeadlineFromAClockThatIsAheadGainsItsIslandsTimeOff`). No field would help. An island that was 60 minutes ahead and then off for 5 has the same disks as one that was off for 5 first, and 55 ahead. In the second, the key's time is right, and a lock must not end early.
- I tried it all the same, by adding to the lead the time that the winning clock had measured and the dropped one had not. The open test then held, with 4m35s left of 5 minutes. The second history, now `TestADeadlineLosesNoTimeThatItsIslandWasOffBeforeIt`, also got 4m35s, of its 10 minutes. So a rule can only choose between late and early, and it stays late.
