# The node's loop: timers and wake-ups

Batching and pacing want timers well under a millisecond. An idle Go runtime sleeps in epoll, whose timeout is in whole milliseconds.
Median lateness of a 200 µs timer, over 200 rings on the busy shared machine:

| | Late by |
|---|---|
| `time.After` | 908 µs |
| A timerfd in Go's poller | 41 µs; 47 µs |

The timerfd also runs on CLOCK_BOOTTIME, so it rings when a laptop wakes. It is set again only for an earlier time.

Blocking the loop in `ppoll` would be as precise, but each write and each finished sync would need an eventfd call to wake it. I did not build it.
Instead the socket and the timer each have a goroutine that only rings the loop's channel on the poller's edge, and the loop makes one
`recvmmsg` a turn. Calls that cannot block are raw, so they do not wake the runtime's monitor thread. An idle node of three used 30 ms of CPU in 3 s.

The collector runs at GOGC 25 with 64 MiB of untouched ballast, so a large store gets a quarter of spare heap and a small one is not collected
all the time. With 480,000 keys of 16 + 64 bytes, after a write benchmark, the three nodes were resident at 131 to 144 MiB. Other settings were not tried.
