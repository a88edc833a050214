# An answer counts only if the next host built on its write

**Problem.** Two apps got one lock with no split, in 9 rounds of 9 (`test/cases/one-host/hung-host-grants-lock-twice`, and [a seed](../bugs/increments-answered-after-two-hung-disks.md)).
The host's disk hangs under a batch that its standby has confirmed, and the standby drops out for 1.5 s. The next opening lists the batch, since the old host reports it.
The next host does not wait for it, since no member can hand it on. When it turns up, its requester gives the answers, since the opening listed it.

**Cause.** Three places each inferred what a host had built on from what its reporters had had: `Opening.Answerable`, the host's rule for tails, and the requester's.

**A second bug, found by the scripts.** A write is saved and answered, and its host dies. The standby reports it, and pauses or crashes before it has handed it on.
The next host then ordered without it, and two increments gave 1. No rule about answers can mend that, since the first answer has been given.

## What was built

| Part | What it does | Fails without it, of the scripts' 2 seeds each |
|---|---|---|
| The host waits | It begins only when each record of its own side has come, or has been out of reach for 2 s. It used to wait so only for records over 2 s old (`Barrier.Unwaived`) | 6 runs |
| `Host.Skipped` | As it begins, the host fixes what its opening lists and it lacks. Each proof carries that. An earlier epoch's answers wait for the first proof, and count only if the batch is not skipped | 9 runs |
| The standby knows it | It comes with the first confirmation, on the stream of the proposals and ahead of them. So a sealed standby can always say it, if any write was saved | 12 runs |
| Ancestors pass it on | A later opening has what every host in between built on. A node that missed an epoch goes by that | 14 runs |
| Late answers are marked | A batch that a sealed host finishes syncing, and a tail that a later host saves, have a bit set in their tickets. A requester that has not yet heard of the next epoch holds those answers | 4 runs; for tails, `TestALateBatchThatOvertakesTheOpeningAnswersNothing` |

`Answerable` and the host's rule for stripping a tail's answers are deleted. One inference stays: if an epoch lost its host, and a later one is a parent that says nothing of it, none of its answers count.

With the wait, the case gives `OK` and 1 to the first app and nil and 2 to the second, in 9 rounds of 9. So it needs no uncertain answer, and a repeated `ATOLL.ONCE` is right too.

**Tests.** `sim/built_on_test.go`: hangs and cuts of 1.5 and 3.6 s, through the host, the standby and a third node; on links of 80 ms; five times over; and with the next host or standby
restarted, or its disk hung, as its epoch opens. Their writes have a limit of 8 s. With the usual 2.5 s, only the wait failed any script: the timeout hid the other four parts.

500 new storms passed. `TestTheBestNodeTakesNoIslandOverAThinLink` failed its first seed afterwards, so I ran 56: it fails 9 before this change and 8 after, on keys that wait for a merge.

**Cost.** When the last holder of a record leaves during a change of host, writes wait until it is back, for up to 2 s. The answers that are on their way at a change of epoch wait for its first proof, as new writes already did.
A proof and a confirmation grow by one byte, unless something was skipped.

## Options that lost

| Option | Why |
|---|---|
| Log the fact as the epoch's first record (on paper) | Answers live in memory for 2.5 s, so they need nothing durable. Those answers would wait for two more syncs. A node that gets the record in a parcel never sees it. And each epoch of an idle mesh would write, so each split would leave a merge, and each crash an origin in every token |
| Work it out at each node from the first proof (the first patch) | A node had no word of it before that proof, nor did the next caller if the host died first. In a merge another side's exemptions are not the host's |
| List only what holders can hand on (tried by the tester) | It also takes the answers of every batch that a sound disk is still syncing |
| The wait alone | It passes the case, but not a hang that outlasts it, or a side that has parted |
