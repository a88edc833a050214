# A restart of a site's new nodes made its old keepers drop every copy

**Found by** a model-run tester of copies (`test/cases/saved-writes/restart-of-successors-drops-copies`). Three larger nodes were stopped politely in their first fetch, and the site was left with no copy.

**Cause.** A keeper waited only for better nodes that advertised a fetch. A stopping node advertises itself as a cache, and so does one that has just started, but both keep their places by rank. The keeper's own delay had long run out, so one such view was enough.

**Fix.** A better node that is stopping is waited for too, and a copy stays for 2 s after the last wait.

**Test.** `TestASiteKeepsItsCopiesWhileLargerNewNodesRestart` in `sim`.

**Cost.** An unwanted copy stays up to 2 s longer.

**Not done.** Waiting for three better nodes with whole copies would keep a copy for ever beside a large node with `--role cache`. The delay alone is too short, since a node that is fetching takes 5 s to stop.
