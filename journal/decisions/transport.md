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
Our own, with a library's handshake (flynn/noise) and the standard library's AES-GCM. In virtual time, with bursts of 2 at 60 ms, a 17 Mbit/s feed has a p50 of 36.5 ms and a p99 of 49 ms, for 23.5 Mbit/s on the wire. The price is about 3,000 lines that no one else has tested.

## Like for like
The benchmark in `e257647` (`rivals/`, since removed) runs each transport on real sockets in a network namespace, through a TUN device with the drill's network model: 2% loss in bursts of 2, and jitter that reorders. All are encrypted. The radio and the tunnel carry tidewater's feed, 360 messages of 4,600 bytes a second, and the satellite 280 of 240 bytes. Each run measures 15 s (25 on the satellite) after 5 s of warm-up. The seven ran side by side on a shared machine.

Each cell is the median of three seeds: the one-way p50 / p99 / p99.9 in ms, then Mbit/s and packets a second, both ways together.

| | Radio: 16 ms, 100 Mbit/s | Tunnel: 60 ms, 50 Mbit/s | Satellite: 620 ms, 3 Mbit/s |
|---|---|---|---|
| Ours | 11 / 22 / 33; 18.2; 2,050 | 37 / 49 / 59; 18.1; 1,920 | 328 / 354 / 404; 1.2; 347 |
| kcp-go, Reed-Solomon 10+3 | 11 / 35 / 40; 19.8; 2,106 | 38 / 110 / 115; 24.9; 2,625 | 334 / 966 / 1,004; 1.6; 550 |
| kcp-go | 11 / 44 / 63; 15.3; 1,642 | 70 / 168 / 187; 19.7; 2,084 | 774 / 1,539 / 1,653; 1.1; 434 |
| TCP BBR with TLS | 11 / 96 / 186; 14.7; 2,518 | 151 / 403 / 458; 14.9; 2,275 | 1,079 / 1,928 / 2,112; 0.8; 477 |
| apernet/quic-go, with Xray's BBR | 11 / 143 / 187; 15.9; 2,638 | falls behind, at 9.7 Mbit/s | 830 / 2,062 / 2,194; 0.9; 465 |
| TCP cubic with TLS | falls behind, at 6.1 | falls behind, at 1.8 | 1,409 / 2,776 / 2,827; 0.6; 121 |
| quic-go | falls behind, at 9.7 | falls behind, at 2.5 | falls behind, at 0.3 |

Ours has the shortest tail on each path, for a fifth more bytes than TCP on the fast ones, and fewer packets. The rivals were not tuned, beyond KCP's fast mode with no congestion control, and ours was told the feed's rate, as it is in a node. Both BBRs vary widely: their radio p99 ran from 34 to 152 ms. The fork is v0.59, not the earlier table's v0.63, and why it falls behind on the tunnel was not examined. Processor time was not measured.

## What went wrong in the pacing
- The live rate first grew by up to half each round, to twice the delivery rate. A flood on a 100 Mbit/s radio reached 255 Mbit/s, overflowed the queue 34,304 times in 11 s, and delivered 79 Mbit/s. Holding the rate within 1.25 times delivery after a cut, with a window of one round trip plus 40 ms, gave no overflows and 92 Mbit/s.
- Backlog on the satellite got 0.4 of 3 Mbit/s. The least of four samples still held jitter, which looked like a queue, and an idle window had lapsed to four packets. Subtracting the expected jitter and keeping a larger idle window gave 2.2 Mbit/s, but with 990 overflows. Capping each round's growth gave 2.0 Mbit/s and 51.

## Failure detection
Counting missed beats cannot work under bursts of 2: every further loss only halves the odds. With 3,200 links, 17 pings in a row would be lost somewhere about every seven minutes (by arithmetic, not measured). So beats stay slow, and a search sends about 40 pings in growing rounds. A first version restarted the search after each pause of the node itself. A test showed that a starved node then never dropped a dead peer, so a pause now only stops the clock.

Running the swap test over 12,000 seeds found 35 in which a move took over 300 ms after the tunnel came up. An ack that came by the tunnel, for packets sent before the radio died, had ended the radio's search. Now only packets sent since the search began can end it, and none of the 12,000 is slow.
