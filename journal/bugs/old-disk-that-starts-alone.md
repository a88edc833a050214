# A keeper with an old disk ignored its witness if it had started alone

**Found by** a model-run tester of conflicts (`test/cases/sessions/old-disk-starts-alone`). The keeper served a value that it had replaced.

**Cause.** A node stopped taking bequests once its barrier was passable. A witness that came straight from the main island made it so at once, 2 ms before its bequest came.

**Fix.** Bequests count until the node has been passable in an epoch that is 2 s old.

**Test.** `TestAKeeperWithAnOldDiskThatStartsAloneHeedsItsFirstWitness` in `sim`.

**Later.** A keeper that had served in an island with no witness still ignored one that came later. A bequest now counts at any time, which removes the rule above (`TestAKeeperWithAnOldDiskHeedsAWitnessThatComesLate`).

**Cost.** A sound keeper that crashed under load, and restarted apart from the rest of its site, gives its own apps only a plain `SET` from when they meet until the merge has brought the writes that it just missed.
Telling the two apart would take the folder's list of its runs, and would still miss a snapshot from within a run. What a keeper serves before any witness comes cannot be helped.

## A witness that restarts

**Found by** reading the README's list again (`test/cases/sessions/old-copy-witness-restarts.py`). A site is often off while a folder is put back, and a witness kept its departures only in memory.
It now saves them, and a cache saves what is due. `TestAWitnessThatRestartsStillTellsAKeeperWithAnOldDisk` fails without that. It costs each node of the site one write of `meta` when a keeper leaves, and one when it returns.

## Left open: no witness

`test/cases/sessions/old-copy-no-witness.py` is an expected failure. After a snapshot is rolled back, the keeper has the same disk and gets the same packets as one that stopped when the snapshot was taken. That one must serve.

A plain copy is now told apart, and that case holds: see `spare-meta-and-several-faults.md`.
