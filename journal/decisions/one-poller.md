# One poller for the app port

## The problem

In `tidewater`, 364 caches took 12.4 cores. Each connection was a goroutine in Go's poller, so a burst of reads took five hand-offs and ended with a read that found nothing.
An app's socket also woke the process at any time, so a beat could not work. And goroutines run in any order, which gave a [wrong answer](../bugs/write-overtaken-on-another-connection.md).

## The design

- **One epoll set** has the apps' sockets, and Go's poller does not know them. The loop sleeps in Go's poller on a second set, which has that one, the UDP socket and the timer. A rest mutes the first two.
- **Connections are coroutines** (`iter.Pull`). The plan was state machines. But scans, large replies and the log of increments block deep inside a command. A coroutine can move to a goroutine of its own at that very point, so the command code has one copy. The switches take about 1% of a cache's time.
- **The loop gives the turns only while the process has one thread.** With more, the poller's own goroutine does, so a keeper's reads need not wait for a long pass. It also takes over from a loop that is stuck for 250 ms.
- **The boot clock** is Go's monotonic clock and an offset. The kernel is asked again when the wall clock jumps, as after a suspend, and once a second. The alarm is now relative: a prototype with an absolute one froze when its clock lagged the kernel's.

## What each step gained

One site of 24 nodes on four shared cores, with `tidewater`'s mix. The caches of one run were given different builds in turn, since separate runs vary by more than these gains. Times are the median cache's, in ms a second.

| Step | Before | After | Context switches a second |
|---|---|---|---|
| The poller and the clock, which alone had given 3 to 5%. One run, no beat | 61.2 | 50.1 | 804 to 678 |
| The drill's clock file is read without waking Go's monitor thread. The same run. Real nodes have no such file | 50.1 | 47.9 | 678 to 641 |
| Fewer log writes, allocations and map lookups, not measured apart. Three runs | 40.4, 37.3, 38.6 | 39.0, 36.4, 37.5 | 447 to 427 |

Not asking about a socket that was just polled came later, and was not measured. It was under 1%.
A heap margin of 3 MiB in place of 8 took a cache from 36 to 32 MiB after 70 s, of which 19 are the program's file. With all its keepers paused for 6 s it reached 45, and 47 before.

| System calls a second | Before | After the third step, mostly with no beat | Floor |
|---|---|---|---|
| Clock | 2,190 | 11 | 0 |
| epoll | 940 | 895 | 300 |
| Apps' reads; writes | 595; 196 | 168; 163 | 165; 165 |
| UDP in; out | 470; 226 | 305; 171 | 130; 170 |
| Timer | 226 | 193 | 0 |
| futex and sleep | 216 | 100 | 0 |
| Questions about sockets; file writes | 207; 45 | 93; 21 | 0 |
| All | 5,400 | 2,200 | 930 |

Some of the fall in UDP calls is from changes to the cache itself.

## The roofline, and what is left

A bare leaf takes 4.5 to 6.5 cores at full size, and the goal was 7. **Caches take 9.6**, with the beat and the cache's own changes too. That profile has:

| Part | Cores | Could it go? |
|---|---|---|
| Replies over loopback TCP, with their delivery and the client's wake-up | 1.4 | No |
| Reading sockets, and polling them | 1.1 | About half |
| UDP calls | 0.8 | Only with a longer beat |
| Sleeping and waking | 1.1 | The same |
| Parsing and the pipeline | 1.3 | It is spread thinly, probably cold memory |
| The log of increments, its sweeps, and the monitor thread that it wakes | 0.8 | See below |
| The protocol, and the rest | 3.1 | |

## What it costs

A keeper and a cache under `redis-benchmark`, with several threads. Medians and ranges of five runs, in two series, on a busy machine. Rates are in thousands a second.

| | Before | After | Before | After |
|---|---|---|---|---|
| Keeper, 50 clients, pipelines of 64 reads | 2,747 (2,408-3,550) | 2,806 (1,399-2,887) | 2,904 (2,477-3,250) | 2,791 (2,131-3,096) |
| Keeper, 4 clients, pipelines of 100 | 1,852 (1,789-2,257) | **1,616** (970-2,020) | 1,859 (1,733-2,591) | **1,574** (1,336-1,880) |
| Keeper, 50 clients, pipelines of 16 writes | 165 (144-214) | 145 (141-278) | 136 (133-142) | 128 (118-222) |
| Keeper, 50 clients that count | 25 (15-38) | 22 (13-40) | 24 (14-33) | 21 (15-23) |
| One client's read; write on a keeper, p50 in µs | 71; 487 | 71; 471 | 55; 391 | 55; 431 |
| The same on a cache | 239; 815 | 215; 879 | 223; 863 | 207; 695 |

A few clients with long pipelines lose 13 to 19%. Busy writers may lose up to a tenth, though that is within the noise.

## What failed, or was left

- **Turns in batches of six for each goroutine,** with wake-ups queued for the poller: 2,392 and 1,506 in the first two rows of the second series, and no clear gain elsewhere.
- **The loss with four clients,** over 15 more runs each: 1,597 before and 1,295 after. Giving no turn on the poller's goroutine made it 1,325. Handing the sockets' set straight to Go's poller made it 1,471, but that set cannot be muted. It would have to be added and removed as the threads change, which is the next thing to build.
- **Sleeping in `epoll_wait` itself** would save two calls a pass. By the runtime's source, its monitor thread then never sleeps, and wakes 100 times a second or more. Not built.
- **Writing the log of increments without telling the runtime** would let a hung disk stop the process. Not built.
- **With a beat, an increment missed its pass** while another goroutine wrote that log, and so waited a whole rest. The loop now yields to it first.
- I expected hand-offs to be most of the scheduler's 21%. Most of it is the kernel's switch to the process, which only a beat removes.
