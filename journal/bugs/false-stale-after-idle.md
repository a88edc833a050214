# A new subscriber was told `stale` on a healthy node

**Found by** CI, as a rare failure of `TestNodeRedis/cache`: its first message was `stale` and not `set`.

**Cause.** A poll ends no later than 2 s after the last one that was served, so that a watcher hears of an outage in time. The hub kept that time while it had no watchers. A subscriber that came just under 2 s after the last one left got a poll with a few milliseconds to run. That was refused, and the refusal was passed on. A value watch ended with `STALE` in the same way. The tests of stock clients follow each other at about that pace.

On real processes, subscribing after pauses of 1.88 to 2.2 s in steps of 20 ms gave `stale` at 1.94 s and at no other.

**Fix.** The limit applies only while the hub has a position, and so a watcher that it has served.

**Test.** `TestAWatcherOfAnIdleHubOwesNothingToTheLast` fails without the fix. Its keeper now refuses a read that is out of time.

**Wrong guesses.** A change of keeper in a mesh that had just started, and a late write that marked a gap. The first scan of pauses began at 2.02 s and found nothing.
