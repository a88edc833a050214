# A starved audit saw old reads and lost messages (open)

**Found by** the audit, in a model-run last check. Five runs at once shared 12 busy cores.

**How it showed.** Of ten runs, two of `mishaps` broke `fresh` (99 and 1), and one of them `scan` (841) and `follow` (1,973). The old reads that were timed came 6 to 8 s after a heal. Both runs of `episodes` lost published messages (32 and 16), 9 to 11 s after the best node had restarted with an old disk, and refused takes as a node stopped. No write was lost. One run of each kind, alone on those cores and with another seed, passed.

**Cause.** Not traced. The old reads are probably merges that outlasted the audit's bound, of which its README warns. Older builds were not tried.

**Fix and test.** None.
