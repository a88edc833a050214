# The order of three islands' meetings decided which members lost

**Found by** random histories of three sites, each merged in all six orders.

**How it showed.** Sites a, c and b made a hash, a stream and a hash, in that order. The first hash's field lost in four orders of meeting, and stayed in two. In another story a value that its own island had replaced was listed as a conflict.

**Cause and fix.** The host's tidying between two meetings replaced heads and ended rows. See [the decision](../decisions/chores-leave-siblings.md), which has the cost and what is left.

**Test.** `TestTheOrderOfMeetingsDecidesNoMembersLoss` and `TestAReplacedValueIsNotListedAfterItsOwnIslandHasArchivedARival`.

**Since [lives](../decisions/lives-of-collections.md),** no chore ends a key or a member that a third site could keep. `TestWhatTwoSitesFindBetweenThemDecidesNothing` has the six histories that were left. `TestTheOrderOfMeetingsDecidesNoMemberAndNoDeadline` merges random ones in all six orders. Both failed before.
