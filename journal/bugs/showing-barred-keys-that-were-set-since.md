# What a restarted keeper showed barred keys that had been set since

**How it showed.** After credit by node had shifted its timing, seed 1 of `TestAKeeperThatCrashesBehindAThinLinkDoesNotGoBackOnItsWrite` had a `DEL` wait 5.1 s. Twelve other seeds passed, with that change and without.

**Cause.** A node that lacks what it showed before a crash still serves keys that were set a second after that. But its floor has one time, which rose whenever it showed more, even from its own copy. The crash was at 8.3 s, the key was set at 10.9, and the floor's time had moved to 10.5.

**Fix.** A keeper that holds all that this run has shown goes by the earlier runs' time alone (`cache/local.go`). A cache still sends its keeper one floor with one time.

**Test.** `TestWhatARestartedKeeperShowsBarsNoKeyThatHasBeenSetSince`. It also checks that a floor of this run which the copy lacks still bars the key.
