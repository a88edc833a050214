# A key that was a stream stopped every start (1.1)

**Found by** three model-run testers of 0.6.0, each within an hour. 10,000 storms had not met it.

**How it showed.** A stream's key became a small collection of another type in one step, by `RENAME` or by a `DEL` and a write in one pipeline.
Then 1,024 other small collections were written. From then on every keeper panicked at every start, in `store.tryTending`.

**Cause.** A collection's members left `collections.byKey` in two places. One also took the key out of the set of loose streams, and the newer one, `pack`, did not.
No Tidier runs while a log is replayed, so the key was still in that set when it was packed.

**Fix.** `collections.removeMembers` is the only way out of `byKey`, and clears every index by key. That also removed a check for nil in `loosenAwaiting`.
The indexes follow from the states, so folders that 0.6.0 left in this state open as they are.

**Test.** `TestAKeyThatWasAStreamCanBePacked` in `island/order`, which panicked before, and the case `key-that-was-a-stream-stops-every-start`.
