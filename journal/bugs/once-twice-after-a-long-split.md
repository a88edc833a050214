# An ID counted twice after a long, busy split

**Found by** a model-run tester of the known issues (`known/_once-counts-twice-after-long-split`).

**How it showed.** One `DECR` of 40 ran on both sides, 250,000 other IDs followed, and after 13 minutes the total was 38.

**Cause.** Notes past their window had 16 MiB, and the oldest went first, with no word. Those are from the start of the split, when apps resend.

**Fix.** They now have what the live notes leave of 128 MiB. Past that, a keeper keeps the newest 16 MiB, and then the minutes nearest to a node's leaving or to a known twin. It logs that, and its status warns `uncorrected`.
More room alone would have refused new IDs for 11 minutes after each merge or restart, since notes arrived as new. A parcel or a checkpoint now says which are past their window.

**Test.** `TestALongBusySplitKeepsTheIDsOfItsStartAndItsEnd`.

**Cost.** While a node is away, notes can take 128 MiB on each keeper, or the store's limit if that is less. The node that returns gets them ahead of its keys.

**Left.** Beyond about a million IDs in one split, a resend from its middle stays doubled. Refusing new IDs would stop them all for one dead node. Notes on disk were not tried.
