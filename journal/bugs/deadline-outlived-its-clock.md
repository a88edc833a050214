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

**Left.**

- A key that is due in the first seconds after the merge ends only when the walk reaches it. That looks at up to 100,000 keys a second.
- A keeper that is off at the merge counts no time for that, since a wrong guess would end keys early. So its keys gain that time (`TestOpenADeadlineFromAClockThatIsAheadGainsItsIslandsTimeOff`). Those from an earlier guess than its island's last keep their whole error, since a node knows only the sum of its guesses' errors (`TestOpenADeadlineFromAnIslandsEarlierGuessKeepsItsError`).
- A mesh clock that is set back still lowers missing keys' versions (`TestOpenAClockThatIsSetBackLowersAMissingKeysVersion`). Keeping them would give all new keys one stamp for as long as the error, so the later write would not win.
  The fix is to put the floor's era ahead of the stamp in every version and every write. That changes the merge rule and the form of a version, and was not tried.
