# `ATOLL.ONCE` ran twice on one side of a merge

**Suspected** from [reading](word-of-a-write-took-a-watch-back.md), and then shown in the simulator.

**Case.** One side saves an ID just before a heal, and the host moves to the other side. The repeat comes to a keeper of the first side that lags behind the feed. The manual calls that node safe, but the write ran again. The merge takes back only an increment.

**Cause.** An ID waited for the records that were due at its keeper, as a read does. It went without those under 2 s old, unless the host was owing.

**Fix.** It waits for all of its own side's records that may have it. The rule for an owing host is gone.

| 90 simulated heals, each with 120 repeated and 120 new IDs | Before | After |
|---|---|---|
| Heals in which an ID ran twice | 8 | 0 |
| New IDs saved | | The same in each |
| Longest wait of a new ID | | The same in 88; from 1.7 to 1.9 s, and from 0.7 to 1.1 s |

In six of the eight, one repeat now gets no answer of the command's own, and must be sent again.

**Test.** `TestARepeatWaitsForAFirstAttemptThatItsKeeperHasYetToGet` fails on 8 of 10 seeds without the fix.

**Wrong turns.** A first sweep of 64 heals found nothing. It made the lag with a large burst, and in the next sweep such a burst kept the host from moving. Narrowing the link does not.
Only one of four repeating nodes ever saw a second run, which looked like a fault of that node. Most likely it just came first, and the others repeated its answer.
