# The last outside check, and second reading, of 0.4.0

The reader wrote no product code. This follows [the earlier audit](audit-of-users-streams-and-carrying.md) and [the earlier reading](second-reading-before-the-release.md).

## The audit against the promises

Each of the brief's five promises has checks. Syncs need [real machines](real-machines.md), and full size needs the drill. The audit's README had three errors, now corrected:

- `RENAME` and exports are promised to be whole, are not checked, and were not listed so.
- It said that strain excuses no wrong answer. Strain does excuse an `XREAD` that lacks new entries. One lacked an entry of 5.9 s before, behind 1 Mbit/s. The page on streams allows that.
- Strain also excuses a refused take.

| Change to the audit | Why |
|---|---|
| Stricter: a set's `DEL` may beat only the adds that began within 1.8 s after its node's uncertain add, or earlier | It had no bound. The guarantees give the 1.8 s. The manual now allows any uncertain write there, and the audit still only an add. |
| Looser: a message may be lost within 250 ms of a change of its node's host | The manual has always allowed a loss in an election, and the best host returns with no fault. The manual now allows a change of route too, and the audit does not. |
| None, for a refused `PUBLISH` | The earlier reading was mistaken: the audit already fails one that is delivered. |

## Jams

One run at a time on three cores, each with 0.7 to 0.8 million commands. No run lost a saved write. The watch that went back, and the ID that ran twice, did not recur.

| Build | Runs | Finding | What it was |
|---|---|---|---|
| `4564cd3a` | Seeds 1 to 3, both roles; five passed | `replaced`, two values | [The needless conflict](audit-of-jams.md#the-needless-conflict). Both were current 2 s before a lagging keeper left the feed, and that keeper then merged the third site. Which read kept them is not in the record. |
| `a63b9b81` | Seeds 1, 4, 7, 10 and 13, `auto`; three passed | `publish`, 16 deliveries | A false alarm: they were sent as the best host took its duty back. That record passes the changed check, which was written before the run was read. |
| | | `replaced`, 27 values | The three that I read were from the same jam as above. |
| | | `connected`, 33 writes | **Two hosts, 3.1 s after a heal over 1 Mbit/s,** when one was killed. The larger side first saw the other's epoch after 2.5 s. Neither logged a parting. See below. |
| `466074e8` | Seed 10, both roles; one passed | `connected`, 255 writes | The same. Counting conflicts no longer keeps one, and neither run broke `replaced`. |

Two more runs were stopped before their end, to free the cores. Under strain, which is not counted as a failure, a node saved nothing for up to 26 s.

### Two hosts after a heal

I first called this a false alarm, since the manual allows 5 s and the audit 2. That was wrong: the jam kills the second host after 3 s, so it cannot show more.
A scratch play cut the site off for 7 s and healed it, seven times, with no kill and every node a keeper.

| Build; one run each | Seconds until the far site named the common host, at each heal | Its last write under its own host began after |
|---|---|---|
| `4564cd3a` | 1.5, 2.5, 2.9, 3.3, 5.8, 5.4, 9.5 | 7.9 s |
| `0fbf22e5` | 1.6, 2.9, 3.4, 2.7, 7.1, 4.1, 4.9 | 4.6 s |

Reads, scans and watches on the other side missed those writes for some seconds. Nothing was lost. **It is open.**
I blamed the link's rate, which was logged as 81 kbit/s, but that is only a floor. The simulator showed the cause: each new link carries all users ahead of the view, and the audit keeps adding users (`TestOpenManyUsersKeepTwoHostsAfterAHealOverAThinLink`).

## The whole audit

It ran on `b09792b5`, one fix before the final code: seed 1 of each play, with both roles, four runs at once on ten cores. Five of the ten passed. None lost a saved write.

| Run | Finding | What it was |
|---|---|---|
| Episodes, both roles | `fresh`, `scan` and `follow`; in `auto` also `serves` and `expiry` | The first merge outlasted the audit's 6 s. The logs have a parcel starting 6.2 and 6.7 s after the heal, and the last read that missed a new key came after 6.5 and 7.2 s. The manual allows 25 s. I read the three printed findings of each check, not all. |
| Episodes, `keeper` | `publish`, four deliveries | Two messages of a node that had started on an old disk 9 s before, and had just fetched a copy. No host changed. A change of route would explain it, but it was **not traced**. |
| Stalls, `auto` | `rank`, five polls | The best host returned about 11 s after the last of four short breaks, and the audit allows 10. Its path counted as too thin for about 5.6 s, and its probation then took 5.3 s. There was one host throughout. |
| The same run | `answers`: one `ATOLL.PEEK` got `TRYAGAIN` after 3.3 s | Its node had 5% of a processor, took itself for just woken, and waited to hear of revocations. That is a refusal which the audit does not expect of this command. |
| Jams, both roles | `connected`, 444 and 11 writes | [Two hosts after a heal](#two-hosts-after-a-heal). |

## Second reading

This covers the product fixes and changed tests from `d1653c50` to `29ca2a87`, in five passes. The dashboard and the packaging were not read.

| Change | Verdict |
|---|---|
| The storms' judge of sets; the blocked `XREAD`'s test | Stricter. |
| Five tests write a site off where they forgot it; the reminder's test; two moved tests; a planted bug | As strict. |
| The storms' judge reads a stream again | A little looser: a last `XRANGE` may now be old. A loss still fails. |
| A spare keeper counts as settled | Looser for storms, which no longer see its copy go. A script does. |
| One library for the cases | A script compared each case's comparisons and sleeps. Those that differ were renamed, or are set-up that has left the case. The new libraries were not read. |
| A test that expected a stock of −8 from two saved takes | It passed a broken promise off as sound. It is now an expected failure, and the known issue is wider. |
| The case of unread replies became an open one | Looser, and taken back. |
| The manual lets a message be lost at a change of route | The promise was widened to fit a finding. |
| The early ask for proofs | Sound. An earlier build of 0.4.0 would close the link on it, so do not mix them. |
| The fetched end of a log is foreign | No fault found, but it is not proved. It exempts whatever follows a gap in a log, if another island has it too. That is wrong if an island can owe records that follow a gap in all its holders' copies. I built no such case. |

I passed the change to `XREAD BLOCK`, and missed that it ended the Go client's `Follow` in a long merge. A tester found that, and it is mended.
The audit's new excuse for messages has had no second reader.

## The excuse for messages

Another model read `afbbbf8e`. It is looser, but it excuses only a message within one poll of a change of its own node's host, which the manual already allowed. Its test fails a loss one second to either side.

## On the final code

On `29ca2a87`, with four cores for each run, nine runs of ten passed, and none lost a saved write. In `jams` with caches, one `ATOLL.ONCE` was saved at 72.2 s, and its repeat through another site answered 2 at 76.6 s.
The final count was 1. That is not traced, and has no expected failure.

## The exemption after a gap, argued later

`Opening.Foreign` calls a record foreign if it follows a foreign one in its log and another island has it, though this island's holders have it too. Such a record is one of three kinds.

- The holders fetched it in the meeting. It is then judged just as if they had not, and it is younger than the exempt record before it.
- This island had it earlier. An opening, an account or a proof has then named it, and `Barrier.excuse` exempts nothing that is due, or named and in reach.
- This island's last epoch saved it, and no proof has named it yet. `excuse` makes that due, unless its host is across a real split.

`TestAnIslandsOwnRecordsAfterAGapAreNotExcusedByAnothersCopy` has the last two, and holds with no change. It fails if that rule of `excuse` is taken out.
