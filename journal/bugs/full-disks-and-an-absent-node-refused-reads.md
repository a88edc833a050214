# With its disks full and a node away, an island refused every read

**Found by** a model-run stress tester (`test/cases/disks/full-and-one-node-off-refuses-reads.py`), and [left open](all-disks-full.md).

**Cause.** The tally that stands in for proofs needed an answer from every known node.

**Fix.** It now needs one from every member. While nodes are absent, a member answers only once all of them have been out of its view for 2 s, and no member has a link to one (`internal/island/fresh/standstill.go`). A standby's unconfirmed writes no longer count while their host is present in the same run, so a node that leaves later does not end the tally.

**Why the answers are right.** A saved write that a member has is in the sum. Any other was not due when a real split began, where an island with a host serves without it too.

**Tests.** `TestAnIslandThatCanSaveNothingAnswersReadsWhileOthersAreAway` fails without it, and `TestAStandstillServesNothingStaleAfterAShortBreak` guards the other direction. An older test had required refusals throughout a real split. It now requires them from 2 s after the heal.

**Cost.** None.

**What the first fix broke.** It left what was due out of the sum, since an epoch that opens as the disks fail makes a standby's unsaved writes due. A model-run tester then cut off a site whose full disks had kept it behind, and read old values there (`test/cases/disks/full-site-serves-old-values-in-a-split.py`). The sum now has what is due, but for the records of hosts that are present (`TestASiteWhoseFullDisksKeptItBehindServesNothingOldOnceItIsCutOff`). A node that has had no proof since its start takes no such sum.

**Left.** So that site refuses, and so does a node that restarts while others are away. If the host has left or restarted while its standby has an unconfirmed write, reads are refused. That write may have been acknowledged, and no disk can take it.
