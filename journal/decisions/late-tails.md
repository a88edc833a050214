# A tail that turns up late gets no answers

**Problem.** A standby may hold batches that its host never committed. If the next epoch opens without that standby's report,
they arrive after the new host has ordered other writes. Both survive as siblings, so nothing is lost. But two increments could
both be answered from the same base in an island that never split. The simulator found it in 4 of 102,000 seeds.

**First fix: the requester decides** (`1708e26`). It answers from an old epoch's batch only if the next opening had taken it over.
The four seeds passed. The next 25,000 found three more, each another way round it:

| Seed | What happened |
|---|---|
| 404358 | The late batch overtook the opening, so the requester still took its epoch for the current one |
| 404604 | The host had proposed the tail, and ordered its first write before it had applied it |
| 415576 | Two host changes in 210 ms. The middle epoch never caught up, and its standby's report left out what it was waiting for |

**Chosen: the host decides too.** Only it knows what its writes built on. A tail that it had not heard of and that comes after its first write is proposed without
answers, so those writes end uncertain. One that comes before is applied first. And a report passes on the holders that its epoch
was still waiting for, apart from other islands' backlog, which no host should wait for.

**What failed.** Stripping the answers of every tail after the first write made two merge tests uncertain, since another island's tail is rightly
concurrent. Keeping them for any tail that the opening listed left a gap: a host could take its own island's tail for another's. A scripted test
failed on 10 of 10 seeds.

**Closing it.** A late tail keeps its answers only if it is foreign *and* its epoch's host reported in the same call, so that island was alive until the
merge. An early one keeps them unless a later epoch wrote without it. My first version lacked the second half of the first rule, and seed 404604 failed again:
only a follower knew that one epoch had succeeded another. A follower now tells a caller that has missed an epoch.
The price is an uncertain answer when a host dies during a merge.

**Not chosen:** always waiting for the old standby, which costs an outage whenever it has really died.

**A trap in checking such fixes.** One more byte in a message moves every later packet, and the seed passes by luck. 415576 did. I
confirmed it on the failing commit, with the fix switched on for that one epoch, and the same epochs in the log.

## A planted bug that no seed catches
`order-before-catching-up` still disables its guard: four scripts fail with it, one because two increments both give 1. No seed in 4,000 does.
Probably, though I did not measure it, the host's wait for tails now covers the common case. `plant` now also runs a script for this bug.
