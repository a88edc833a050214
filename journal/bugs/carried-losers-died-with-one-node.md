# A written-off site's losers were on one disk only

**Found by** a model-run tester of the operator's tools (`ops/carried-losers-die-with-one-node`). Release 0.4.0 had it.

**How it showed.** A far site set a key. The others deleted it, wrote the site off and freed the marker. A keeper merged the site's file, and died as `carry in` ended. No other node had the value or a conflict, and after a heal the two sides differed for good.

**Cause.** The first store to join such a write [takes it out of the key's state](forgotten-site-undid-a-delete.md), and keeps it as an orphan. A parcel has no orphans. So the others got the record's number without its write, and only the first store could archive it, 1 to 3 s later.

**Fix.** A parcel has each such write as it came, ahead of its key's state. The receiver then judges it as if it had come from the far site. That needs no feature level, since an old node does the same.

The tester's first idea was to make `carry in` wait for the archiving. That leaves a kill before its end, and the same window in a merge by a link.

**Test.** `TestAWriteThatLostToAFreedDeleteIsPassedOn`, seen to fail.

**Cost.** Those writes cross each link once more, and several keepers may offer to archive one. No read or write pays anything.
