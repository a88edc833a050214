# Breaking the last changes

**Problem.** Seven engineers changed pops, counters, versions, the log, collections and credit in 90 minutes. A model that wrote none of that read each diff as it landed, and aimed at what it assumed. It had two cores, so all meshes had 15 nodes at most.

## Found

| What | How | Now |
|---|---|---|
| **A lost job.** Two islands each popped it for a worker that never got the answer. Each putting back took the other's removal for a delivery, and closed its note | Reading, then `clients/two-pops-in-doubt-lose-their-job` | Mended by its owner, and the mend was read |
| **Another lost job.** A pop under an ID that had been put back [forgot its next doubt](../bugs/put-back-pop-forgot-its-doubt.md), and ran in two islands | A random run, then `clients/pop-that-was-put-back-forgets-its-doubt` | Mended by the tester, since its owner had left. A narrower form is a known issue |
| `ATOLL.POPPED` lists jobs that have run, on nodes that never died. A repeat of the ID had the job, and the first attempt's note stays open | 164 and 184 such entries, in two runs with splits | In the edge cases. No job is lost |
| After a cut merge and a restart, a third island refused one listing of conflicts 5 s after it had joined. It answered 25 s later | A script | Left. It is a refusal that ends |

Each pop that is given back also leaves a closed note of about 256 bytes for a week, under a number that is not used again. That is from reading, and was not measured.

## Runs on processes

| Check | Build | Result |
|---|---|---|
| Audit, `episodes`, seed 6101 | After the new pops | 599,000 commands. **Failed `rank`** in 49 of 2,660 polls, the first three during a change of standby. Other meshes shared its cores. Not traced further. All else held |
| Audit, `stalls`, seed 6102 | After the new versions | 882,000 commands, and nothing broken. Under strain, a node saved nothing for 7.5 s |
| Audit, `episodes`, seed 6105 | Final, but for the second mend | 531,000 commands, and nothing broken |
| `_small-collections-under-faults`, seeds 1 to 3 | After the packed writes; 3 as seed 6105 | 188,000 replies, and each node's copy before and after a restart, were Valkey's |
| `_workers-that-close-and-repeat`, seeds 1 and 5 | Before the first mend, and after it | 3,034 jobs, each once |
| The same with splits, seeds 2 and 3 | After it | 8,753 jobs, and none lost |
| The same, seed 4 | Before the second mend, and after it | **Four of 1,667 jobs reached no worker.** Then none of 4,413. A seed does not fix the timing, so the case is the proof |
| `_roamers-on-busy-counters`, seeds 1 to 3 | After the new versions; 3 as seed 6105 | 192,000 increments, each once. A traced build showed 1,379 of the second run's waiting to gather |
| 293 cases: `clients`, `stocks`, `streams`, `sessions`, `count-once`, `merges`, `watches`, `upgrades` | Three, in turn | 278 held, and 12 lacked an old release. See below for three |
| 66 cases: `disks`, `backups` | As seed 6105 | 65 held, and one lacked an old release |

The 293 cases ran five to seven at a time. One lacked ioredis. `deleted-streams-return-by-a-chore` got `UNCERTAIN` in its set-up, and `large-loser-stops-every-listing-of-conflicts` got `STALE`, since its node was not ready. Each was run once more, with the cores to itself, and held. So starvation is the likely cause, but it is not proved.

**My own check was wrong once.** Its first run with splits lost 113 jobs. Its workers hung up without reading, and repeated their ID on any node. Another island then runs the pop again, as the guarantees say. With splits they now keep to one node. The two lost jobs above may have had a share in the 113.

## Runs in virtual time

- 150 storms from seed 910001, and eight other kinds of storm with `-seed 920001 -seeds 120`, all passed.
- 240 storms from seed 930001, with four other kinds, passed on the build of audit seed 6105.
- **Seed 6 of `TestRetriesInStorms` failed** on the last build, and has since a limit on writes ends with its parent. Large records, which look like those of the chore that archives losers, fill a link of 1 Mbit/s just as the test asks its outcomes. One node lags 6 s, and an outcome stays `UNKNOWN` for the test's three tries. No answer is wrong. It was handed to the lead.
- The laws of the join and of versions passed 30,000 draws each.
- 1,500 logs whose room went bare and back were crashed at a random step, four ways each, and then damaged. None gave a false alarm, or lost a confirmed frame in silence.

## Read, with no hole found

- `Overwrites.Unsettled`. A mark drops another token's doubts only while its own token covers their writes, and both places that give up those records drop the mark.
- States that a merge no longer carries, and increments that gather. Their lanes keep a session's order.
- Versions without outdated cells. I guessed that a claim's floor could lie above its cell's stamp, so that a value would change under one version. A test of that gave each value its own version.
- Losers that are held back. A one-way link to a third site, or a full or hung disk, delayed no listing.
- The sectors of the small state, stems in the log of changes, the index of resends, and `lacksOnlyOlder`.

One doubt is left. A process that dies between a bare frame's sync and its seal starts again with that frame. If the frame then rots, that looks like a tear. I did not test whether a start guards against it.

## Changed tests

| Test | Verdict |
|---|---|
| `TestEveryReaderGetsEveryEntryOfAStream` | **Looser.** Readers that stay on their site may be warned in a quarter of the histories, where it was a tenth, since the promise changed. It had no cap at first. No entry may be missed or repeated, as before |
| The simulator's `checkSaved` | A little looser for counters with 16 claims or more: another key's answer with the same number would pass. An answer names no key |
| `TestHeadroomGrowsOnlyWhileCollectionsComeInHaste` | It had stopped checking the rest. That is back, and the code is mended |
| All others | As strict, or stricter |

## Not checked

Full size, power cuts on real disks, sites of over 32 caches, and upgrades from before 0.5.0.
