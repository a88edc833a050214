# A test of closed clients failed now and then, for three reasons

CI failed once on `TestAWriteThatComesWithItsClientsCloseIsPutInOrder`: a closed client's `DEL` ran after its rival. At idle priority it failed 3 runs in 1,800.

| Cause | Whose | Fix |
|---|---|---|
| For an HTTP client the node measured the silence, and only then read its own clock. A pause between the two moved the start of the silence past a rival, so the closed write undid a confirmed one | The product's | Read the node's clock first. `TestAPauseDoesNotShortenAnHTTPClientsSilence` failed before |
| The kernel begins to stamp packets a moment after the first socket asks. A test's server had asked microseconds earlier, so its input could lack a stamp. By elimination this is what CI saw; it does not show while any other process asks for stamps | The test's | `TestMain` holds a socket that asks, and waits for the first stamp |
| A pause of 10 ms looks like a network that held the write up, which gets other answers | The test's | A run that took so long cannot fail, and is made again. A shorter one fails at once |

The first guess was a reset that came between a `poll` and the look at the send queue. But a reset acks nothing.
The third cause threatens every test of the guards. Its cure is to run the app port in virtual time.

Two more tests of the app port then failed under the race detector, both by their own clocks. One made 30,000 round trips under one deadline of 20 s, and they take 15 to 30 s there. Each now has its own. The other needed its rival within a silence of 1 s, and could take longer than that to fill a table. Its silence now reaches back to its start.
