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

## Where the system time went
A demo drill took 28 s of user and 55 s of system time. `perf record -g` put half of all samples in the kernel's context switch and wake-up paths:
Go's scheduler 31% (futex 18%, epoll 13%), its monitor thread 10%, `fdatasync` 6%, `sendmmsg` 4%, `recvmmsg` 2%. With any spare P, the runtime
wakes a second thread for each event, which finds nothing. The nine nodes over the first 16 s, five drills side by side:

| | User s | System s | Switches |
|---|---|---|---|
| 7 threads, as the drill gave | 13.1 | 18.2 | 906,000 |
| 2 | 12.3 | 16.8 | 834,000 |
| 1 | 9.8 | 11.6 | 505,000 |
| 1, with 500 µs of timer slack | 9.4 | 9.8 | 423,000 |

Median write waits were 25 or 26 ms in all. So the thread count now follows processor use, sampled on the loop. Side by side again: 11.0 + 15.9 s
before, 8.7 + 11.3 s after, and 269 against 174 MiB. Slack needs a call on every thread, which a cgo build refuses, so I left it.
Putting the socket in an epoll set of its own, to lose the wake-up for each sent packet, gave 9.8 + 11.5 s against 10.2 + 10.1 s without
(one node of the first was under strace for 3 s), so I took it out. The first ramp only doubled, and a half-second GET benchmark fell from 6.0 to 4.0 million a second; a
saturated node now goes straight to its limit.

## Headroom instead of ballast
GOGC is now set after each collection. Three keepers, 2 million keys, resident MiB:

| | Ballast, GOGC 25 | Headroom and sweeps |
|---|---|---|
| 30,000 writes/s | 355 to 382 | 292 to 309 |
| Peak | 390 | 323 |
| At rest | 288 to 390 | 280 to 292 |

278 is missed: the store is 247, the binary's pages 12, and the runtime's own tables about 8, before any buffer or garbage.
The fill, at about 200,000 writes/s, lost its standby in 5 runs of 8 with the new settings and 2 of 6 with the old. In the logs that I read, the standby
had fallen off the feed, and held under half of the keys.
