# Consumers that read their own pending entries stopped all writes

**Found by** a model-run tester of heavy use. With 30,000 entries pending and 200 consumers, no other app saved a write for 5.7 s.

**Cause.** Such a read looks at each pending entry, and was charged a ninth of what that costs. So the host never rested between them.

**Fix.** A row of a stream is charged its real cost, and the index knows whose each pending entry is. The longest wait of other apps is now 0.16 s. See [the decision](../decisions/work-of-a-request.md).

**Test.** `TestARequestPaysForAllThatItLooksAt`. **Cost.** Such reads get a fifth of the host, and `TRYAGAIN` beyond that.

**In `cases/`:** `stress/reading-own-pending-stops-all-writes`.
