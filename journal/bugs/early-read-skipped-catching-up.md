# A first read that ran early did not catch up

**Found by** a model-run tester of the app port's fixes: `test/cases/sessions/first-read-before-write-misses-own-write`. A new connection that pipelined `GET job` and `DEL job` missed its app's saved write 20 times of 20.

**Cause.** Two fixes missed each other. A connection's first read waits to catch up, and a read that a write waits for runs ahead of its turn, by another path.

**Fix.** That path waits too.

**Test.** `TestAFirstReadThatAWriteWaitsForCatchesUpToo`.
