# Four seconds alone gave a keeper 25 s more of old reads

**Found by** a model-run tester of the core: `test/cases/fresh-reads/time-alone-renews-merge-excuse`.

**How it showed.** A keeper dropped off by itself in a merge. Its site stopped giving an old value 25 s after the heal, and it went on until 46 s.

**Cause.** Waived records lost their date, as is right after a real split of the sides. A lone node waives them too.

**Fix.** They keep their date until the node takes a proof without them in reach. A lone node gets none (`internal/fresh/excuse.go`).

**Test.** `TestATimeAloneRenewsNoExcuse`. Its first form cut off a keeper of the other site, and passed without the fix: what a node's last host held stays in reach.

**Cost.** A side that had no host during a split keeps its count, and may refuse the keys that have yet to come sooner.

**Left.** Two nodes that drop out together are an island, and their next merge has its own 25 s.
