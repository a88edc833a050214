# An app's own `SET` beat its later increment, once 64 others had moved

**Found by** a model-run tester of suspected bugs (`known/own-set-beats-increment-after-64-moves`).

**How it showed.** The increment was saved, and ended in the history.

**Cause.** A counter had room for 64 [claims](../decisions/claims.md), and left the next one out with no error.

**Fix.** That increment is refused. Since this can last as long as a split, there is now room for 256. A plain floor in the place of the claim would refuse nothing, but would add the increment to other apps' recounts.

**Test.** `TestAnIncrementIsRefusedIfItsClaimHasNoRoom`. The older test of the bound has the new number.

**Cost.** Each increment's record repeats the open claims, at about 25 bytes each by their encoding. The 257th moved session gets `TRYAGAIN` for that counter, until the node that was left is back or forgotten, or the app drops its token.
