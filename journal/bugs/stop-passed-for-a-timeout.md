# A stopping node told a blocked reader that its time was up

**Found by** a model-run tester of clients (`test/cases/clients/endless-block-gives-nil-at-a-stop.py`).

**How it showed.** At SIGTERM, `XREAD BLOCK 0` gave nil, which it never does in Redis.

**Cause.** A stop ended the wait as a timeout does.

**Fix.** It gives `STALE`, or `TRYAGAIN` for a group's read.

**Test.** `TestAStopIsNoTimeoutToABlockedReader`.

**Cost.** None known.
