# A polite stop failed writes when the duty crossed a long link

**Found by** a model-run tester of the operator's tools (`test/cases/operating/sigterm-long-link.py`).

**How it showed.** With two nodes at each end of a 600 ms link, stopping the host or the standby failed about one write on each connection.

**Cause.** A far write that just missed the old epoch waited a round trip for the old tail to pass through the new standby, and another for the new epoch's first proof. It then needed two of its own.

**Fix.** Ahead of such a handover the host orders nothing until its last proposals are on both disks, so there is no tail. A node that sees its own epoch sealed for a stop, and a ready
standby in the next, sends its writes without waiting for a proof (`internal/core/handover.go`). They are saved by the same two syncs as any other.

**Test.** `TestAStopFailsNoWriteThoughTheDutyCrossesALongLink`. The longest wait fell from over 2.5 s to 2.05 s.

**Cost.** A pause of one write's time, and at most 250 ms. If the new host dies before its first proof, those writes end uncertain, where they were refused.

**Still open.** Such a write takes a little over three round trips, so past about 700 ms it needs a longer `--timeout`.

**In `cases/`:** `operating/sigterm-very-long-link` (open).
