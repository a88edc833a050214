# Counts after two expiries did not add up

**Found by** a model-run tester of the core.

**How it showed.** A limiter's window ended on both sides of a split. The next windows, of 3 and 5 calls, merged as 5. If the later had ended too, the key was missing.

**Cause.** Each side named its era after its own deadline, and the greater era won as a `SET` does.

**Fix.** An era says whose counts have ended before it, and adds any other running window. See [the decision](../decisions/windows.md).

**Test.** `TestCountsThatBeganAfterDifferentDeadlinesAddUp`, and the case `core/counts-after-two-expiries-do-not-add-up`. `TestEveryIncrementOfALimiterIsAccountedFor` runs random histories.

**Cost.** It needs feature level 2. A counter that has expired before takes about 5 more bytes for each of up to five origins, and one more allocation each time that its state is read. A host's whole work on one such `INCR`, alone in its batch, took 4.1 to 4.3 µs before and 4.6 to 5.6 after, in three runs on a shared machine.
