# A put that two islands ran was spent twice, and nothing showed it

**Found by** a model-run tester of the known issues (`known/doubled-put-overspends-stock`).

**How it showed.** A stock that was given 12 units granted 22 takes. It then read 0, and forgot the debt after 10 minutes.

**Cause.** Each island's put can be taken at once. The merge undid the second only as far as units were left.

**Fix, in part.** The second put is undone in full, with or without its holder. The total is then -10, and later puts pay that off first. The takes themselves [cannot be prevented](../decisions/stock.md#a-put-that-two-islands-spend) while each island may take what it has put.

**Tests.** `TestAPutThatRanTwiceAndWasSpentTwiceShowsAsADebt`, which replaces a test that wanted 0, and `TestOtherSharesMakeUpForAPutThatRanTwice`. The case stays open.

**Cost.** A total can now be below zero with no operator's act.
