# A busy key's head grew until no node could read it (1.2, 1.3)

**Found by** a model-run tester of the core, on 0.6.0.

**How it showed.** With one node off, `RPUSH`, `EXPIRE` and `LPOP` grew a key's head by 4 bytes a round, and after 8,000 rounds nearly every push was refused.
Three such heads joined to over 64 KiB. Every standby then refused the host's batch, which gave 1,175 epochs in 30 s. A solo host confirmed the batch, and at its next start called its folder damaged.

**Causes.**

1. `absorbs` folded each forgotten life into one removal, whose notice was always the newest record. No roll call caught up with it.
2. `readValue` had the limit of an app's value, which a join can pass.
3. The host refused adds by the size of the whole head, which other islands had made.
4. Nothing checked that a batch could be read, and `Walk` stopped in silence at a bad entry.

**Fix.**

1. A removal is closed at 64 retimes, and goes at the next roll call. That is exact, and changes no merge rule.
2. Readers bound a value only by their input. That removed `Coder.hidden` and two exemptions.
3. The host waits only if its own log's lives fill half a head (`Head.CrowdedBy`).
4. The host reads each request's entries back (`Builder.CanRead`), and refuses only that request if it cannot. `Walk` panics at a bad entry.

The test of many islands then took 455 s, since `recallRetimes` ran after each sibling's join and searched all lives for each retime. It now runs once, with a map. With fewer and larger heads the test takes 5 s, most of it in making them.

**What lost.** The finder's third rule gave up all retimes past 2,048, and marked their removals as vague. Another island's member in such a life would then keep an old deadline. That is a guess, and a new merge rule.
Without it one refusal is left: no roll call ends during a merge, so a key that is timed and emptied about 8,000 times within one merge refuses adds until that merge ends.
The cure for that is a roll call that needs only the writes which could have seen a life. That is a change of protocol, and needs a model.

**Tests.** In `island/order`: `TestABusyHeadStaysSmallWhileANodeIsAway`, `TestTheHeadsOfManyIslandsJoinAndTakeWrites` and `TestAHostRefusesOnlyTheRequestThatNoNodeCouldRead`. Each failed before. The three cases in `stops/` hold.
`TestLimits` in `data/record` pinned the reader's limit, and now requires that such a batch is read.
