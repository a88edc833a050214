# Second reading before release 0.4.0

A reader who wrote none of it read the changes to existing tests from 630a5a75 to 34fcdbc3. Nothing was run. **The upgrade of old data and the packaged build were not tested:** time ran out.

## Less strict

| Change | Verdict |
|---|---|
| `judgeCollections` | Looser than the new rule needs. Any node's uncertain write excuses an earlier add, though that node may never have deleted the key. The member must still be a conflict, so a loss still fails. |
| Audit, `beatsUnseen` | Looser than the rule. It has no bound on the add's time, so it also excuses adds later than the uncertain one. A unit test in `order` does check that those survive. |
| Audit, `filedBetween` | A new excuse for `replaced`, only around a carried file. Sound. |
| `TestBriefDropOutsKeepTwoHostsApartOnlyForAWhile` | One expectation is reversed along with its fix. It has six cases, and had two. |

The audit's new `publish` rule accepts `TRYAGAIN`. Its author reports that such a message can have been delivered, and the known issues do not say so.

## As strict, or stricter

- Four open tests became ordinary: the set's `DEL`, the ninth hung disk, the earlier guess and the clock set back. The firewall test is strict at 20 a side, and open at 36.
- The tests of bulk counts, stock errors, rights, rank and merge order assert more.
- The backlog test's band moved with its constant, from 1/4..1/2 to 1/8..1/4. The hurry test follows a new trigger, and no longer tries the old one.
- The audit's `Blind` skips checks when the faults are unknown, for the drill's new clients.
- A drill on real machines keeps one copy of an island's entries, and leaves the rest to hashes. That comparison was not read.
- `.ci/run` runs the same packages, with a timeout of 20 minutes for the untimed ones.
- The helpers in `test/cases/lib` match the lines removed. The fakes and `throughCutMerges` change no assertion.
- `TestTheFilesThatThePageNamesExist` only strips a link's prefix. Each file must still exist.
- The guarantees gain one sentence, on when two hosts rejoin.

## Three product changes

- **A set's `DEL` after an uncertain write.** The other side's saved, earlier adds become conflicts, and are not lost. `docs/merging.md` names only `DEL` after an uncertain add. It should also name `RENAME`, other uncertain writes, and a string's `DEL`.
- **`XREAD BLOCK`.** It now gives the last try's refusal at its timeout, and a later sound try clears that. No fault found. A refusal caused by a merge still ends as nil, by design.
- **`POST /v1/scripts`.** It sends `EVAL` through the caller's session, so it has that command's rights. The rights test has one case, a forbidden declared key.
