# A restart with wrong wall clocks let an earlier write win

**Found by** a model-run tester with a record of all requests (`test/cases/merges/earlier-write-wins.py`). The manual admitted it.

**How it showed.** A cut-off site's nodes restarted with wall clocks an hour ahead. Its write then beat one that another site made 5 s later.

**Cause.** Every start counted as a power cut, so wall clocks said how long the island had been off. But after a crash or an upgrade the machine's boot clock knows.

**Fix.** A node saves its clock with the kernel's boot ID and the boot clock's reading. In the same boot it offers that as a running clock, which overrules any guess. The simulator now keeps a boot clock through a kill with no power loss.

**Test.** `TestAnIslandThatRestartsWithNoRebootAsksNoWallClock`.

**Cost.** `meta` has version 3. A virtual machine that is restored from a snapshot brings a clock that stopped and claims to have run, as a running node in it already did.

**Left: every machine of a cut-off island reboots.** Two runs give its nodes the same disks, packets and clock readings:

1. The power is off for an hour, and the wall clocks are right.
2. The power is off for a second, and all wall clocks come back an hour ahead.

Another island writes the key half an hour after the cut. The site's write must win in the first run and lose in the second, and has the same stamp in both. A keeperless island with unset wall clocks is the same: it cannot know in which second since its last save it stopped. Refusing writes would black out every site that has a power cut in a split.

The merge does reveal the error. But the stamp is part of a version that apps have read, so ranking it lower makes that version fall. Only a new write of the loser can mend the key.

**Nor does a merge always reveal it.** In one run the site boots an hour ahead, writes, is off for a minute, and returns with its wall clocks put right. In another it is off for that minute first, and boots 59 minutes ahead. The write's stamp and the clock's lead at the merge are the same in both (`TestAMergeCannotTellWhenASiteWithWrongClocksWrote`). A write that another island made in that minute must win in the first, and lose in the second. Writing the loser again can so help only a site that has run from its write to the merge.

## Writing the loser again

**Fix.** From feature level 2, the keepers whose clock a merge drops know its error, and the records that it stamped. Once they have merged, they restore each loser that was truly the later by over 2 s (`member/reordering.go`, `record/misdated.go`). The restore names the key's version, so it undoes no write since. The wrong winner goes to the history.

**Tests.** `TestTheLaterWriteWinsAfterARebootWithWrongClocks` and `TestAValueThatAWrongClockMadeLoseKeepsItsDeadline` fail without it, and so does `merges/reboot-with-fast-clocks-wins`.

**Cost.** One walk over the keys after such a merge. The wrong winner is shown until a second after the merge's end, and then until the walk reaches it.

**Left,** on purpose unless it says otherwise.
- The 2 s keep an uncertain write below its session's next. A clock that was behind needs a minute more, since its first writes inherit stamps from before the reboot.
- A counter stayed lost, [until later](../decisions/runs-that-look-the-same-clocks.md#what-does-not-look-the-same). As a `SET`, it would keep an increment that two islands ran.
- While a node is away, only a winner that is stamped in the future is replaced. A restore is stamped now, and would beat a third island's later write.
- Members and collections were not tried. A keeper that restarts forgets which records were misdated.
