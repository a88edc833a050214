# Past 50 backups at one keeper, they pushed each other out

**Found by** a model-run tester of stored data. Each new snapshot dropped the idlest, whose backup began again and dropped another. Some gave up after ten tries, with `no such snapshot`.

**Fix.** A keeper refuses a new snapshot with `STALE` while all 50 have been read in the last 5 s, and names the limit. The command retries that for `--retry-for`. Of 70 at once, 50 ended well and 20 failed with those words.

**Test.** `TestASnapshotPastTheLimitIsRefusedUntilOneIsIdle` in `store`.

**Cost.** A finished backup holds its place for 5 s, so one keeper begins at most ten a second.

**Rejected.** Refusing whenever 50 exist. Snapshots age only while writes come, so a quiet mesh would refuse its 51st backup for good.
