# The README's test command failed on an idle machine

**Found by** a model-run tester on a fresh clone.

**How it showed.** In `TestAStreamIsSlowedAndNotRefused`, 780 commands got `TRYAGAIN`.

**Cause,** by reading. `go test ./...` starts 32 packages at once, and the simulator alone takes every core. That test's server has 500 ms for each command, so it refuses them after a short stall.

**Fix.** Packages in real time take turns, and those in virtual time take only idle processors (`test/testpace`). The simulator's slow scripts also run side by side now, since the package took 568 s of its 600. No test's limits changed.

**Test.** The command itself. CI runs it. With every package at once, the simulator took 447 s of its 600.

**Cost.** None in the product.

**Its margin, measured later.** The test passed in 10 of 10 runs on one or three quiet cores, and in 2 of 2 on a quarter of a core. It failed on an eleventh of one. A pause of the process for 150 ms failed none of 6 runs, and one of 250 ms about a third, often with just those 780 refusals.
They are one buffer of commands that were parsed before the pause. Their requests reached the fake host, and ran out of the test's 500 ms there. So the node is right to refuse them, and the test needs a machine that stalls for under about 200 ms. It is unchanged.
