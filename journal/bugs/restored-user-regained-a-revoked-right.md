# A restored user regained a right that a merge had denied

**Found by** a model-run tester of the operator's tools (`test/cases/guards/restored-user-regains-a-revoked-right.py`).

**How it showed.** One side of a split sent `-@string`, and the other `+atoll.take` later. The merged user could not take, but could after `restore --users`.

**Cause.** `ACL LIST` put the rules in the order of their times, and corrected only which commands may run. What an own command may do also depends on which revocations its grant had seen.

**Fix.** Such a grant is listed, with all that it had seen, before the other rules. If no order can say what holds, the listing revokes that command.

**Tests.** `TestAListedGrantStandsBeforeARevocationThatItHadNotSeen`, and `TestNoListingGivesMoreThanItsUserHas` over 2,000 random histories.

**Cost.** If both sides of a split granted own commands and revoked categories, a restored user can lack one of those commands.
