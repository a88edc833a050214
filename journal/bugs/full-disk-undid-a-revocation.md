# A full disk undid a revocation (4.2)

**Found by** a model-run tester of users and rights.

**How it showed.** A node with a full disk got a `DELUSER`, and later writes. After a restart out of reach, the deleted user logged in and read them. Likewise, an origin that was withdrawn on a full disk came back at the next start.

**Cause.** Users are in `meta`, which could not grow, while the log has room set aside. Nothing ordered the two files. `--allow-origin` was missing from the flags whose changes outlast a full disk.

**Fix.** While `meta` lacks a change of users, the log carries the table ahead of any later record, in each new log too, and parcels wait. A start joins the two. This also covers a `meta` that hangs, and a crash between the two syncs. `--allow-origin` and `--solo` are now guarded flags.

Holding the log until `meta` is saved was the other way. It would have let the deleted user log in again, to old data, and made every write wait for each change of users. Room set aside for `meta` would have covered only a full disk.

**Cost.** A new kind of note in the log, of format 9. A change of users under load writes the table once more.

**Tests.** `TestNoRecordReachesTheDiskWithoutItsPrecedent`, `TestARevocationOutlastsACrashOfANodeWhoseMetaCouldNotGrow`, `TestNoStartFallsBackToAnOlderPassword`; the cases `guards/full-disk-brings-back-a-deleted-user` and `guards/withdrawn-origin-returns-after-a-full-disk`.
