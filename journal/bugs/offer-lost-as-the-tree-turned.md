# A host's crash cost a second more when the tree turned round

**Found by** running `TestTheSearchCostsACrashNothingAndASplitLittle` on 20 seeds. In one, writes waited 1.5 s, and not 0.7.

**Cause.** The old standby had two records that the new host, three sites away, had to have first. It offered them to a neighbour that was its child for a moment.
That one then dropped the edge, and the offer with it, and became its parent. The standby had kept its end, so it saw no news to tell, and the offer was repeated only after 1 s.

**Fix.** Each subscription, in either direction, makes an offer due (`feed/feed.go`).

**Test.** `TestAGapIsFilledAtOnceWhenTheTreeTurnsRound`. The cost is one small message for each edge that turns.
