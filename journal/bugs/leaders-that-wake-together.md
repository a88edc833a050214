# Leaders that woke together saved beside the new host

**Found by** a model-run tester of reads and elections (`test/cases/one-host/paused-leaders-save-beside-new-host`).

**How it showed.** After a pause of 5 s, the old host granted a lock that the new one had granted.

**Cause.** A woken host needed only its standby's ack, and that had slept too.

**Fix.** After a freeze of 2 s, or a series that adds up to it, a host seals its epoch. Its standby's report then gives it no right, so it needs all members but one, or a real split.

**Test.** `TestLeadersThatWakeTogetherSaveNothingBesideTheNewHost`.

**Cost.** A stall of the whole machine for over 2 s costs an election. Sealing after 1 s was tried, and cost needless ones: no other side can elect so soon.
