# A cache over eight hops from a keeper refused everything

**Found by** a model-run tester of freshness: `test/cases/short-outage/far-cache-refused-for-ever`, with 13 nodes in a row.

**Cause.** A job was refused after 8 hops, which was meant to end loops. Other messages get 64.

**Fix.** Jobs get 64 too. Each hop took 60 ms from a job's time, which would have left none after 41, so those past the eighth take 20 ms.

**Test.** `TestACacheFarFromAnyKeeperReadsAndWrites` fails without the fix.

**Cost.** A job that circles while views differ does so for longer. Past eight hops, a write that runs out of time is more often `UNCERTAIN` than `TRYAGAIN`.

**Not done.** Making a far node a keeper. Every node between would have to carry the feed and keep a copy. It would then be near a keeper, and give its own up again.
