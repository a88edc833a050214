# Old keepers dropped their copies before larger new nodes had theirs

**Found by** a model-run tester of the operator's tools, as a lead from the code. Two more testers then showed it on real processes. Three larger nodes join a site and outrank its keepers. Those drop their copies after 2 s, so the site has none,
and a split then leaves it with no data to read. No write is lost: a copy is dropped only once the host and its standby have it all.

It did not show at first, and in 1 of 20 seeds with the radio moved to the new nodes. They mostly fetch from an old keeper, which keeps its copy while it sends or relays. It shows every time if they ask the other site first.

**Cause.** The choice of keepers went by rank alone. **Fix.** A node keeps its copy while a better node of its site, with a working disk, is still fetching one.
My first fix took an old copy for a copy, so keepers that returned after a long absence did the same harm. It now waits until they have caught up.

**Test.** `TestASiteKeepsItsCopiesUntilLargerNewNodesHaveTheirs`. **Cost.** The old keepers hold their memory for that long.

**In `cases/`:** `saved-writes/keepers-drop-before-successors`, `saved-writes/growing-site-drops-keepers`.
