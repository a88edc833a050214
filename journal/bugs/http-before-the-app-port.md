# A request that came before the app port was served could crash the node

**Found by** a run of the server's tests on loaded cores, which died now and then.

**Cause.** The guard against resends got its clock when the app port began to be served. The HTTP port starts first, and the end of each of its requests read that clock.

**Fix.** The guard gets it when the server is made. Connections inside the process use nothing else of it.

**Test.** `TestAConnectionInsideTheProcessMayEndBeforeTheServerListens`.
