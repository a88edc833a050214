# A second reading of the judges and the manual, for 0.5.0

No fault test, judge or promise may be looser than at 0.4.0. A model that had written none of the changes compared them with that release.

## A keeper on a detour

The drill's checker had come to [forget all that a keeper held](../bugs/starved-tidewater-answered-wrongly.md) if it was serving through another as a real split began.

**Which answers are right there.** In a split of over 2 s each side serves what it has, and no promise bounds how far a copy may lag while its node serves through another. So a write that never reached the site may be missed, however old it is. The old checker called that wrong. But the keeper may not miss what its copy held, or go back on what it has shown. The loosened one called both right.

| Option | Verdict |
|---|---|
| Restore the old checker | It rejects the right half of 8 of the 9 stories in `detours_test.go`. |
| Keep the loosened one | It accepts the wrong half of 8 of the 9. |
| Cap a detour at 30 s | No promise has that cap, and it would still forget what the keeper held. Not built. |
| Carry over what the copy held, and check each node against what it showed | Chosen. It judges both halves of all 9 rightly, and the old checker also rejects each wrong half. |

On one record of `thin-then-cut`, it holds 30,711 reads to a due write, where the loosened one held 28,782. Two older stories had called it right for a running node to go back on a value that it had shown. They now read another key first.

**A false alarm that stays.** That drill reported 2 stale reads in two runs of three. The one of those records that was kept gives the same 2 with the loosened checker. Each time the site's gateway showed a value just after the cut, which another node of the site had read on its detour. That node's requests had most likely passed through the gateway, which remembers such answers and then gives them to its island. The checker takes it for a holder. A record cannot tell that from a real holder whose neighbour lags, so any excuse would hide real faults too, and none was added.

## Fault tests

| Test | Finding | Now |
|---|---|---|
| `disks/damaged-log-wedges-island` | Let the damaged node refuse an old key. | The old form is the open case `disks/damaged-keeper-refuses-an-old-key`. [No small fix is safe](../bugs/damaged-keeper-went-back.md). |
| `TestWritesToNamedMembersOfALargeCollectionGoOnInAMerge` | Let a far group with a backlog be refused. The old form had accepted a read that skipped that backlog. | `TestOpenAFarGroupWithABacklogIsRefusedInAMerge` requires the read, and the right entry. |
| `TestATokenOwesNothingToAGivenSecret` | Would pass with a name of 0. | It checks every token for that. |
| `one-host/restarted-keeper-increments-old-value` | Its probe now fetched the key, and so spared the increment its test. | The probe reads another key. |
| `fresh-reads/peek-age-too-low-on-cache` | Dated the new value by a new connection's first read, which waits. That hid as much of a wrong age. | That connection has read before. |
| `TestAHostsDeathExcusesNothingThatAShortBreakOrAFreezeHeldUp` | No longer waited for its first write to be saved. | It runs both ways. |
| The tests of riding reads | Retimed, since their old form required the early ride that lost a write. They catch three planted bugs: no rides, a risk taken always, and one taken too soon. | Unchanged |
| `whole-reads/mget-gap-then-split`, `lib/lagging.py`, `lib/busy.py` | They write ahead of their replies, which keeps the old rate now that an `OK` waits for another site. Their verdicts are the same. | Unchanged |

## Promises

These pages had taken in an exception. Each promise is back, and what breaks it is a known issue. None was fixed: the round was ending, and most of them are the cost of a fix for a wrong answer.

| Promise | What breaks it | Expected failure |
|---|---|---|
| `XREAD` misses nothing | A renewal brings back entries that had expired unread. Once that reader has had a new entry, its ID is that of a reader which must not get them again. | `TestOpenAReaderThatWasBehindMissesWhatARenewalBringsBack` |
| `XADD` and reads of new entries go on in a merge | A backlog, thousands of removed entries, a trim or a time | `test/sim/open_streams_test.go` |
| A blocked `XREAD` waits through a merge | `$` or `+` | `TestOpenABlockedReaderFromTheEndIsRefusedInAMerge` |
| A renewed key is back, and increments add up | Those that expired before a new count began | `TestOpenARenewedCounterLacksIncrementsThatExpiredBeforeANewCount` |
| A transaction's limits | Over 12,288 members | `TestOpenATransactionOfManyMembersIsRefusedWithinTheLimits` |
| A repeat gets the first answer | Its `PUBLISH` | `TestOpenARepeatUnderAnIDGetsAnErrorForItsPublish` |
| Increments go on in a full store | A disk's last 32 MiB | `TestOpenAnIncrementIsRefusedInTheLastOfADisk` |

Three changes were left. A script that fails for want of a library is undone, as at any other limit of Atoll's own. `WATCH` and `ATOLL.SETIF` can give nil after many keys were freed, where they used to miss a change. A trim with `~` may stop short of 10,000 entries, where it used to be refused.
