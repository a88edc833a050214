# Why links have their own transport

## The problem
A write crosses up to six links each way, each losing 2% of its packets in bursts. The product's figure is the p99 and p99.9 wait, so loss recovery sets it. The protocol must also run in a seeded simulator, which needs a transport with no goroutines, sockets or clocks.

## Options
These are **earlier figures**, from before the design, on real sockets over one emulated 50 Mbit/s link with 2% independent loss. They were not measured again. Each cell is at 20 ms; at 80 ms of round trip. The feed was 1,000 messages of 1,500 bytes a second.

| | Bulk, Mbit/s | Feed p50/p99, ms | Idle CPU ms/s, 10 connections |
|---|---|---|---|
| TCP cubic | 4.1; 1.6 | collapses | 0.04 |
| TCP BBR | 47; 39 | 16/162; 108/336 | 0.04 |
| quic-go | 5.8; 2.0 | collapses | 0.8 |
| apernet/quic-go with BBR | 47; 45 | 17/115; 109/270 | 1.8 |
| The same, without the periodic drain | 47; 45 | 17/45; 108/194 | |
| kcp-go, no congestion control | 35; 25 | 22/65; 115/218 | 16 |
| The same, Reed-Solomon 10+3 | 29; 28 | 11/31; 41/68 | 15 |

Only error correction fixed the tail, and KCP's took twice the bytes, with no congestion control. The QUIC fork would have needed a controller of ours, error correction on top of datagrams, and a way for either end to change paths. That is most of a transport, and it still could not replay from a seed.

## Choice
Our own, with a library's handshake (flynn/noise) and the standard library's AES-GCM. In virtual time, with bursts of 2 at 60 ms, a 17 Mbit/s feed has a p50 of 36.5 ms and a p99 of 49 ms, for 23.5 Mbit/s on the wire. That is another bench than the table's, so the two are not a like-for-like ranking. The price is about 3,000 lines that no one else has tested.

## What went wrong in the pacing
- The live rate first grew by up to half each round, to twice the delivery rate. A flood on a 100 Mbit/s radio reached 255 Mbit/s, overflowed the queue 34,304 times in 11 s, and delivered 79 Mbit/s. Holding the rate within 1.25 times delivery after a cut, with a window of one round trip plus 40 ms, gave no overflows and 92 Mbit/s.
- Backlog on the satellite got 0.4 of 3 Mbit/s. The least of four samples still held jitter, which looked like a queue, and an idle window had lapsed to four packets. Subtracting the expected jitter and keeping a larger idle window gave 2.2 Mbit/s, but with 990 overflows. Capping each round's growth gave 2.0 Mbit/s and 51.

## Failure detection
Counting missed beats cannot work under bursts of 2: every further loss only halves the odds. With 3,200 links, 17 pings in a row would be lost somewhere about every seven minutes (by arithmetic, not measured). So beats stay slow, and a search sends about 40 pings in growing rounds. A first version restarted the search after each pause of the node itself. A test showed that a starved node then never dropped a dead peer, so a pause now only stops the clock.

Running the swap test over 12,000 seeds found 35 in which a move took over 300 ms after the tunnel came up. An ack that came by the tunnel, for packets sent before the radio died, had ended the radio's search. Now only packets sent since the search began can end it, and none of the 12,000 is slow.
