# A write failed in a rolling upgrade, or at a heal

**Found by** CI: `TestARollingUpgradeFailsNoWrite` failed once, with `TRYAGAIN no confirmed host` on one keeper.

**How it showed.** Six copies of that test ran side by side on four cores. Two runs of about twenty failed in the same words, 0.2 to 0.6 s after the write was sent, so not at its deadline. Both were at the heal.
A third failed because every node was starved for 2.4 s, which is no bug of this kind. CI kept no log of the nodes, so that its failure had this cause is likely, and not shown.

**Cause.** For a moment two keepers can each serve through the other. A write then comes back to the node that sent it. If that node had meanwhile
changed its source, the write would have waited for its own answer, so it was refused at once.

**Fix.** Each lane keeps its open writes in order, and not only their count. A write that comes back is known by its name, takes its first place again, and goes to the
present source as soon as those before it have. A node's own chores have no name, and are still refused, as are writes at a keeper that is giving up its copy.

**Test.** `TestAnAppsWritesThatComeBackGoOnInOrder`, which fails without the fix.

**Cost.** Two more fields are set for each write that goes through a cache. That was not measured by itself.

**Not chosen.** Sending the write again once its refusal is back would need the answers of all later writes in its lanes first, or it could overtake them.
