# With a short timeout, the status called a sound node stuck

**Found by** a model-run tester. With `--timeout 400ms` and a site 600 ms away, `ATOLL.MESH` said that the node's mesh side was not responding.

**Cause.** The status first waits up to 500 ms for other sites' figures. That used up all of the command's time, so none was left to ask the node's own loop.

**Fix.** That wait takes at most half of the time that is left. Late figures show in the next status, as before.

**Test.** `TestASiteThatIsSlowToReportLeavesTimeForTheStatus` in `node`.
