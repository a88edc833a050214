# The emulator: real packets, on time, without root

**Problem.** 400 processes and about 500,000 packets/s, with LAN delays of 1.5 ms each way. One relaying goroutine was known to
manage about 140,000 packets/s, and Go's timers sleep in whole milliseconds. TUN devices and netem need root.

All figures: `BenchmarkForwarding`, 3 s, 300-byte packets, single runs on a shared 32-core machine (load average 8 to 19).
Nothing reads the nodes' sockets in it, so the cost of waking a node is missing, and real runs cost more.

## Workers and sleeping, at 400 nodes and 500,000 packets/s
| Option | Cores | Late p50 | Late p99 |
|---|---|---|---|
| 1 worker | 1.2 | 766 ms; only 187,000/s delivered | 2.2 s |
| 4 workers | 3.6 | 44 µs | 2,351 µs |
| 8 workers, woken by every arrival | 5.7 | 19 µs | 143 µs |
| **8 workers, not woken by arrivals during short sleeps of 50 µs or more** | 4.4 and 4.7 | 52 µs | 156 and 159 µs |
| The same with 150 µs or more | 4.3 | 87 µs | 279 µs |

Reading late is safe because a delay counts from the kernel's arrival stamp, and the sleep is never longer than the shortest delay.
The stamp also makes the reported lateness include time that a packet sat unread.

In a profile, `sendto` took 58% of a worker's time, `recvmmsg` 17% and epoll 6%; the packet model took about 3%.
So I took a lock per medium to be good enough. Among 400 busy processes it was not: see [scale](scale.md). I did not use `sendmmsg`: it batches per socket, and 500,000 packets/s over 1,300 sockets
is 0.04 packets per socket in a 100 µs pass. One wildcard socket per worker with `IP_PKTINFO` could batch. I did not measure it.

## Small machines: 9 nodes, 10,000 packets/s, 2 cores
- Idle costs 0.0002 cores. My first figure, 0.14, came from the benchmark's own sender, which slept in 200 µs steps.
  That also inflates the loaded figure: 0.47 cores with that sender, 0.27 with one that sleeps 1 ms.
- I guessed that the wakeups were the cost. A 200 µs shortest sleep left it at 0.27 cores and doubled p50 to 147 µs.
- Sleeping in a raw system call gave 0.20 cores, but keeps one of Go's two processors from the load generator. Not taken.
- Beside four busy loops, asking the kernel for short slices (`sched_setattr`) moved p50 from 110–131 µs to 77–82 µs and p99 from
  9.1–9.3 ms to 5.4–7.0 ms. Kept. It does not make a starved emulator exact, so a drill must report lateness.

## Choices by reasoning
- The receiver's LAN is charged when the packet gets there. Booking it at departure would block that LAN for the link's delay,
  310 ms on a satellite hop.
- The port names the node, and the loopback IP names the medium and the count of address changes. So 400 nodes need 1,200 ports
  whatever their links, and addresses are the same in every run on a folder.
- Jitter reorders packets, which real Wi-Fi seldom does. Keeping order would push a busy flow's delay towards the maximum, and the
  harsher model is the safer one to pass.
