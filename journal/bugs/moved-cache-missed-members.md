# A cache that changed sides served collections without its own side's writes

**How it showed.** In two recorded runs, a site's keepers died in a split, and its cache went over to the other side. It refused strings, but gave a score that lacked an increment which its own side had saved 9 s before. Release 0.5.0 refuses that score, but does the same with a set that the other side has begun since.

**Cause.** A cache with a debt may read a key that has been set since, because all that it lacks would lose. That went by the stamp of a collection's head too, though a later head keeps earlier members and counts.

**Fix.** A debt bars every collection, as a floor already did.

**Cost.** Such a cache reads no collection until the debt is paid, even one that is new.

**Test.** The case `fresh-reads/moved-cache-misses-its-sides-members`, which failed before.
