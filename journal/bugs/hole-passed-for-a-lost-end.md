# A hole in an old log passed for a lost end, and a lost parcel for nothing

**Found by** a model-run tester of the disk fixes (`disks/last-of-epoch-wedges-island`). The parcel was a lead from reading.

**How it showed.** Three keepers each had one bad frame, the last of an old epoch. They filled each other's gaps, and still refused reads for good.

**Cause.** A ledger that named more than the files did was taken as proof that the newest log had lost its end. A lost frame with an origin's last records looks the same.
The reverse mistake: a parcel that was shown, and then lost before a ledger named it, counted as damage of known extent, or as none.

**Fix.** That rule holds only if no damaged or missing file explains the difference. A missing log that the ledger has not seen the end of is a lost end by itself.
The log notes each joined parcel with all that is held, and that counts as part of the ledger. An unusable parcel with no such note is of unknown extent.

**Tests.** `TestALedgerBoundsTheLossOfAnOriginsLastRecords` and `TestALostParcelThatNoLedgerNamesIsNotForgotten` in `replica`.

**Cost.** A folder with a hole, whose newest log was also put back to an earlier whole state, now counts as whole once it has what its ledger names. What came after that ledger is then lost unnoticed, as after any clean loss of it.
