# Old and new nodes listed different conflicts

**Found by** a model-run tester of the operator's tools, and by a review. **It is partly open.**

**How it showed.** In an upgrade, nodes of 0.4.0 listed a member that had expired on one side and was deleted on the other. Upgraded nodes did not, so an upgrade also took it off the list.

**How far it went.** 5,000 random tales of 30 steps ran at feature level 1. After each step, the site's export was read by both releases. Values, members, deadlines and keys' versions never differed. These are the tales in which the conflicts did:

| Difference | After the host has tidied, before the fix | With it | Before it has tidied, with the fix |
|---|---|---|---|
| 0.4.0 lists more | 13 | 0 | 1 |
| The new release lists more | 1 | 0 | about 60 |
| A conflict's version | 1 | 1 | 243 |

**Cause.** Two new rules of listing had no gate: [deleted and expired writes are no rivals](expired-member-became-a-rival.md), and a loser stays listed if a `DEL` hides its winner.

**Fix.** A head that has had no write at level 2 takes deleted and expired writes for rivals, as 0.4.0 does (`Head.MixesEnds`). Its first write at level 2 makes orphans of those losers, so they stay listed. A string does not show its level, and the second rule is about the history. So a store also knows the mesh's level, and lists by that (`Store.ListAt`). It keeps the same records at either.

**Test.** `TestConflictsAreListedAsByTheLastReleaseUntilTheLevelRises` and `TestAConflictFromBeforeTheLevelRoseOutlastsTheNextWrite`. The cases `ops/old-and-new-nodes-list-different-conflicts` and `ops/old-node-hides-a-conflict-that-a-new-one-lists` need a 0.4.0 program.

**Cost.** Until the level rises, upgraded nodes have those two bugs of 0.4.0. An expired member under a string is listed until then, and no longer.

**Left.** A new host gives a lost count from nothing an era, and lists a set's beaten adds that 0.4.0 overlooks. Upgraded nodes list them so at once, and old ones once they are archived. Both rules keep a value from being lost, so neither was gated (`TestOpenALostCountHasAnotherVersionThanInTheLastRelease`).

**Closed in 0.6.0,** which [links to no earlier release](../decisions/one-set-of-rules.md), so an island has one way to list conflicts (`TestAnUpgradeIsASplitAndAMerge`). The fix above and its Go tests are gone. The two cases now upgrade by sites.
