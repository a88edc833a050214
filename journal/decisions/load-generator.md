# The load generator

## The problem
It must offer 330,000 operations a second to 400 nodes from a few cores, record every one, and not put its own delays into the waits. A connection answers in order, so careless sharing measures queueing and not the mesh.

All figures are from `BenchmarkFullSize`: 400 fake nodes in the same process, writes held 50 ms, 5 s runs, on a 32-core AMD EPYC with a load average near 10 from other work.

## Reads in bursts
A node gets only 750 reads a second, so reads spread evenly would each cost a write and a read call here, and a wake-up in the node. Holding reads back to batch them would add the hold to their wait. So a node's reads *fall due* together.

| Reads fall due | Cores | Late, p50 | Late, p99 | Read wait, p99 |
|---|---|---|---|---|
| every 1 ms (2 runs) | 3.6 to 3.7 | 0.53 to 0.55 ms | 14 to 15 ms | 35 ms |
| every 10 ms (3 runs) | 1.6 to 1.7 | 0.17 to 0.18 ms | 1.6 to 4.4 ms | 6 to 11 ms |

Chosen: 10 ms. The cost is realism: a node sees pipelines of about 7 reads, not 7 separate clients. Writes are not batched. The read waits here include the fake nodes, which share the Go scheduler and collector with the generator.

## The table of files
The first version was late by 69 to 80 ms at p99 (3 runs) with a median of 0.18 ms. The first suspect was the fake nodes. The other was the kernel, which doubles a process's table of files as sockets open and makes threads wait while it does. Duplicating one descriptor to the top of the limit before time 0 brought p99 to 1.6 to 4.4 ms. Connections open on demand when writes stall, so without this the generator would have been late exactly during an outage.

## Chosen by reasoning, not measured
- **An epoll loop with a timerfd**, not a goroutine for each connection: that costs a wake-up and a failing read for each reply, and Go's timers can be a millisecond late.
- **A write takes an idle connection**, opened on demand. A fixed small pool would put writes behind one that lost a packet. The cap comes from the file limit: 25 a node for 400 nodes under a limit of 20,000.
- **Read-back.** With reads on their own connection, no session would read what it wrote. So after one saved write in four, the node's next burst goes to that session and begins with its key. It costs no extra call, and changes at most 2.5% of the reads' keys at ten reads to a write.
- **The generator knows nothing of faults.** It logs jobs, and the report leaves them out by the true topology. So it can run against nodes that it did not start.
- **The final reading is dated by fingerprints.** 400 nodes of 2 million keys is 800 million answers, too many to be sure of in 30 s. A fingerprint that is the same before and after says when; a hash of the answers themselves says whether.

## Waiting for rest on a lossy network
`load` polled every node on a new connection with a 1 s limit. With 1,000 nodes at 2% loss some SYN was lost in every poll, which looked like
a change, so it always waited out its 30 s. It now keeps its connections, and a question outlives its poll. The last poll must still have a new
answer from every node that answers at all. This is tested with a held answer, and not yet on real machines.

## One worker was too few for `calm`
`calm` broke the 5 s promise twice, with no refusal and no uncertain answer. The first time I blamed other work on the machine. The second time the report showed the generator
1.6 s late at p99, the emulator on time, and keepers' reads as slow as caches'. Workers were counted by operations, and 40,000 a second earned one. But 75 reads a second for each of 400 nodes
make no bursts, so that worker had over half of `tidewater`'s system calls, which has six. Sends now count too. Of the built-in scenarios only `calm` gets more workers, three, and so other random draws at the same rates.
