# A full radio was left for a far thinner backup

**Found by** a model-run tester of paths (`test/cases/short-outage/full-radio-left-for-thinner-backup`). It came from [leaving thin paths](thin-path-never-left.md).

**How it showed.** Apps overfilled a radio of 5 Mbit/s. The link moved to a backup of 0.3 and stayed there, and the site saved nothing for 5 to 6 s.

**Cause.** All thin paths cost the same, so nothing moved it back.

**Fix.** A thin path's cost includes what it has carried, which pings tell the peer. Another path's trial must beat that rate too.

**Test.** `TestOfTwoThinPathsALinkUsesTheWider`.

**Still open.** The link goes to the backup once to learn its rate. The site then waits about 3 s, and the writes in flight get `UNCERTAIN`, so the case still fails.
A trial before the move would spare that. It was not built: both ends, and the view's sides, would have to wait for it.
