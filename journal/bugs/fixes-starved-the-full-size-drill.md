# The fixes cost the full-size drill its last spare processors

**Found by** the maintainers, in `tidewater`, where 400 nodes share 32 cores.

**How it showed.** Caches took 15 to 21% more processor time than in 0.2.0. On a machine that was already the limit, they then missed their turns for over 0.3 s and lost their links.
Each lost link changed the view on every node, which cost more time. One run refused 43% of its reads.

**Cause.** An idle cache was woken 177 times a second, against 87 in 0.2.0, and ran for 10.3 ms of each second against 5.9 (from `/proc/PID/task/*/schedstat`, over ten caches). That is 1.6 cores for 364 caches.
The watch for stalls had a Go timer of 50 ms, and each such timer also wakes the runtime's monitor thread.

| Change | Gain by itself, on a cache |
|---|---|
| The watch for stalls beats with the loop | 90 wake-ups a second in place of 177 |
| A cgroup's limit is read every 10 s, not each second | Up to 1 ms in each second |
| Questions to the kernel about a socket do not tell the runtime | Perhaps 8% under load, but within the noise of three runs |

**Test.** `TestOnlyALongGapInItsOwnersCallsIsAStall` covers the new source of the beat. No test counts wake-ups, since that would depend on the machine.

**Cost.** A step of the loop that takes over 0.25 s now counts as a stall of the process.

**Wrong guesses.** Profiles pointed to the system calls, and do not show the monitor thread at all. Total processor time on a busy machine varied by more than any one change.

I then suspected the file of unanswered increments. A build without it saved under 1 ms in each second.

**What is left.** At 17 writes and 170 reads a second, a cache runs for 36 to 37 ms of each second, against 31 to 32 in 0.2.0. No one function has more than 1.3% of that.

At 400 nodes and half load, caches took 15% more than in 0.2.0 before these changes, and 12 to 18% more after them and the other last fixes. So the gain does not show at that size, and the cause there is still open.

Earlier in the round, three runs of the whole `tidewater` had 589,523, 129,820 and 37,998 attempts that waited over 5 s, against 10, 4,691 and 124 for 0.2.0.
