# A written-off site's fields vanished in a carried merge

**Found by** a model-run tester of the fixes for written-off sites (`written-off-sites-fields-vanish-by-file`). Release 0.4.0 has it too.

**How it showed.** The site had edited 1,500 hashes, which the others deleted and freed. Its file went in at the standby, and 1,499 edits were in neither value nor history.

**Cause.** The standby took each head for a loser, and passed it on with no sibling. It archives such losers 2 to 4 s later. Until then the host saw only hidden rows that nothing had beaten. Two rounds of freeing took under a second, and it dropped them.

**Fix.** No round runs within 2 s of a merge at the host, or while any member advertises losers that the others may lack.

**Test.** `TestAWrittenOffSitesFieldsStayListedWhoeverTakesItsFile`.

**Cost.** Freeing goes on a few seconds later after a merge.
