# A failed trim of the history kept the disks full

**Found by** a model-run tester of storage (`storage/failed-history-trim-fills-the-disks`).

**How it showed.** The history had 55 MB on disks of 96 MiB, and its oldest entry aged out. Both keepers began a copy, filled their disks, and saved nothing again, after a restart too.

**Cause.** Nothing asked whether the copy would fit, and nothing removed it: a sweep takes only the files before the one in use. Every later checkpoint began the copy anew.

**Fix.** The index of the file bounds what a copy would keep. It is begun only if that fits beside the next checkpoint. A copy that fails is removed at once, and sits out the next checkpoint. A start removes one that a crash, or release 0.4.0, has left.

**Tests.** `TestAHistoryThatHasFilledTheDisksAgesOut` and `TestACopyOfTheHistoryThatDoesNotFitIsRemoved`.

**Cost.** While a trim waits, a keeper goes through the file's index once a second. A history on over half of its disk gives no room back until enough of it has aged.
