# A starved audit saw old reads and lost messages

**Found by** the audit, in a model-run last check. Five runs at once shared 12 busy cores.

**How it showed.** Of ten runs, two of `mishaps` broke `fresh` (99 and 1), and one of them `scan` (841) and `follow` (1,973). The old reads that were timed came 6 to 8 s after a heal. Both runs of `episodes` lost published messages (32 and 16), 9 to 11 s after the best node had restarted with an old disk, and refused takes as a node stopped. No write was lost.

**The old reads were the audit's fault.** It took every merge to be over after 6 s, where 25 s are promised. It now asks each node (`atoll_merging`), so a read owes the other side's writes as soon as 2 s after a heal, and at the latest after 25. `TestOnlyARealSplitExcusesAnOldRead` has both ends.

**The lost messages were real,** and needed no starvation: [the site's gateway had moved](../decisions/messages-while-the-tree-changes.md).

**The takes** got `TRYAGAIN` just after a share's holder had restarted. That is a refusal, and stays.
