# A written-off site's renewed collection vanished

**Found by** a model-run tester of the operator's tools (`written-off-sites-renewal-loses-its-collection`).

**How it showed.** The site had made a timed collection lasting. The others let it expire and dropped it. At the merge its members were in neither value nor history.

**Cause.** The chores that follow a drop replace the cells, and the list of survivors does too. A renewal writes no row, so nothing looked like a loser.

**Fix.** A keeper sets aside the cells that are wiped while their life runs by a change of deadline. Once it has the rest of the merge, it archives those whose life still runs with no removal. They cannot be the value again: their records are in the floor, so no copy takes them in. A renewed string has always gone to the history so.

**Left open.** The members do not come back by themselves. The cells set aside are in memory only, so a crash of all the site's keepers in that merge can lose them. If the others had deleted the collection, its members are listed needlessly. If the site's file is merged before it returns, the others drop the life again and nothing lists the members (`written-off-renewal-vanishes-after-a-file`).

**Tests.** `TestAWrittenOffIslandMergesByTheUsualRules`, and `TestOpenAWrittenOffIslandsRenewalBringsNothingBack` for what is left, and the case.

**Cost.** One more lookup for each row that a chore wipes.
