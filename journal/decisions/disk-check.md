# The simulator replays disks, and counts crossed links

**Problem.** Seeds 703176 and 404296 found a saved value missing from its host's disk. The check searched synced files for the
value's bytes, and checkpoints are compressed. It also skipped deletes, increments and the answering keeper, and took any later
epoch for one that had taken the write over.

**Options.** Decoding every disk after every job gives exact history, at the cost of a whole log for each sync. I did not build it.
Chosen: learn each batch from the standby's tail, and look only at the answer. Exact bytes in a file are enough; otherwise the synced
files are replayed as at a start. That asks more than before: the record must *still* be there.

**Was the old check wrong?** The new one draws no random numbers, so I put it on the failing commits. Both seeds pass, and 404296's
log is the same but for the failure.

**Is the new one as strict?** The same 200 seeds at `c73dd46`:

| Planted bug | Old check | New check |
|---|---|---|
| A keeper answers before its own sync | 102 | 200 |
| Answer before the standby's sync | 106 | 111 |
| A tail skips the new standby | 47 | 86 |

**Crossed paths.** A link over two opposite one-way paths now joins its ends, but only while each end's path in use is open.
"While the link is up" would have moved every such split to when the link dropped, which gives the product more time. Seed 221442
fails at `b5b6685`, and passes there with this rule alone. A script plants a stale read and a 7 s wait across such a link, and both are found.

**The frozen host that died.** `TestTheHostIsFrozen` once found its stopped node dead. To test the guess of an orphaned process group, I
let the test's parent exit during the freeze. With a shared group the node ended with `signal: hangup` and the test failed with "process
already finished". With a group for each node it passed. The first failure's log is gone, so this shows a sufficient cause, not the only one.
