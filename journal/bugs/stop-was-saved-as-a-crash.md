# A cache that was stopped refused as if it had crashed

**Found by** a model-run reader of [the fix that caused it](crash-forgot-what-was-shown.md).

**How it showed.** A cache in use got `SIGTERM`, and started without its keeper, host and standby. It refused every read, though two keepers had all that it had shown.

**Cause.** The exact record of what it had shown was saved in a method that the process never called.

**Fix.** The process tells the node when its apps have had their last answers, and the stop waits for that save as for any other. The unused method is gone.

**Tests.** `test/cases/mesh/stopped-cache-refuses-without-its-keeper.py` on real processes, and `TestABusyCacheThatWasStoppedServesThroughAnotherKeeper`. `TestAStoppedCacheDoesNotGoBackOnItsLastAnswer` guards the other direction.

**Cost.** One more save of `meta` in a stop.
