# Repairs: sliding-window error correction, not repetition

## The problem
With resends alone, one lost packet holds up its stream for more than a round trip. On a 60 ms tunnel at 2% loss, the *median* message of a 17 Mbit/s feed took 81 ms, where the path takes 34. The busiest link may spend 25 Mbit/s on that feed, so sending everything twice is out.

## Options
All four ran in the virtual-time harness (`go test ./internal/link -run FiguresForWaits -figures -v`, one seed), as patches on one commit. The paths are those of docs/internals/links.md. Repetition had the same byte budget and timers as error correction, and sent the newest, least repeated frames that fitted a packet. It was not tuned further.

Each cell is p99 / p99.9 of the one-way wait in ms, then Mbit/s on the wire.

| Path, traffic | Resends only | Repetition | Correction, window 32 | Correction, window 128 |
|---|---|---|---|---|
| LAN, 100 writes/s | 10.8 / 11.6, 0.15 | 9.1 / 11.5, 0.20 | 9.2 / 11.5, 0.20 | 9.2 / 11.5, 0.20 |
| LAN, 1,000 writes/s | 7.9 / 10.8, 1.39 | 7.1 / 8.9, 1.97 | 4.3 / 7.1, 1.95 | 4.3 / 7.1, 1.95 |
| Radio, 100 writes/s | 34 / 64, 0.14 | 14 / 34, 0.49 | 12 / 29, 0.47 | 12 / 29, 0.47 |
| Radio, 1,000 writes/s | 31 / 40, 1.37 | 29 / 35, 1.99 | 17 / 28, 2.08 | 17 / 28, 2.10 |
| Radio, 17 Mbit/s | 32 / 49, 18.9 | 31 / 44, 23.8 | 22 / 31, 23.6 | 20 / 30, 23.4 |
| Radio at 10%, 17 Mbit/s | 51 / 62, 22.2 | 49 / 64, 28.9 | 32 / 45, 27.4 | 31 / 44, 27.3 |
| Tunnel, 100 writes/s | 121 / 169, 0.14 | 62 / 126, 0.43 | 47 / 78, 0.39 | 47 / 78, 0.39 |
| Tunnel, 17 Mbit/s | 126 / 184, 19.0 | 116 / 171, 23.7 | 100 / 113, 23.3 | 49 / 71, 23.1 |
| Satellite, 100 writes/s | 1,034 / 1,601, 0.14 | 975 / 1,025, 0.31 | 354 / 407, 0.32 | 353 / 406, 0.33 |

## Choice
Error correction with a window of 128. A repeat helps only if it repeats the packet that was lost, while a repair helps whichever it was. With one packet in flight a repair is a repeat, so one mechanism serves light traffic too.

- **Wrong guess:** that 32 packets were enough. They get five or six repairs, and bursts of mean 2 are longer than that often enough to set the p99 on a long path.
- **CPU:** both ends together spend 19 µs on a 2,300-byte message with repairs, and 8 µs without. The sums use wide XORs by bit plane, so they need no assembly.
- **LANs get no repair packets.** They are most of the links, and a resend there costs about 7 ms. Their p99 stays near 9 ms for light traffic.
- **The receiver judges loss,** since only it sees how late reordered packets come. On a clean radio with 4 ms of jitter, a test holds the overhead under 9%, headers included.

## End to end
The same question for a saved write, on [the bench of whole meshes](write-tail.md). Waits are p50 / p99 / p99.9 in ms, and packets are thousands a second from all nodes. Here "twice" has no budget: each live packet between sites goes again 1 ms later.

| | Commit | Tidewater | Mbit/s | Packets | Backcountry | Mbit/s | Packets |
|---|---|---|---|---|---|---|---|
| Resends only | `b95ee69` | 56 / 126 / 146 | 15.6 | 115 | 88 / 1,918 / 2,357 | 1.0 | 10.5 |
| Twice | `7130cf8` | 50 / 100 / 115 | 30.7 | 132 | 84 / 1,801 / 2,224 | 1.7 | 16.7 |
| Half the repairs | `ffd6674` | 49 / 97 / 112 | 18.5 | 120 | 80 / 702 / 780 | 1.6 | 15.5 |
| **Repairs** | kept | 47 / 88 / 101 | 20.4 | 124 | 78 / 694 / 743 | 1.7 | 16.3 |
| Twice the repairs | `ab51750` | 46 / 81 / 91 | 24.2 | 129 | 77 / 689 / 715 | 2.1 | 17.2 |
| Repairs on LANs too | `a3649f7` | 45 / 86 / 98 | 20.5 | 144 | 78 / 692 / 749 | 1.7 | 17.4 |
| The goal | | – / 115 / 192 | 25 | | – / 937 / 1,562 | | |

| Outage | Resends only | Twice | Repairs |
|---|---|---|---|
| Tidewater: the host's site is cut off | 1.15 s | 1.07 s | 1.13 s |
| The host crashes | 0.82 s | 0.86 s | 0.78 s |
| Backcountry: the host has a new address | 4.3 s | 3.7 s | 1.8 s |
| The standby crashes | 4.4 s | 3.9 s | 2.0 s |
| A link comes back | 4.5 s | 2.2 s | 1.5 s |

- **Wrong guess:** that sending twice would do on a thin link. In bursts of 2 a copy that follows closely is often lost too, and on a satellite each such loss holds up the stream for 620 ms.
- Doubling the repairs gains 7 ms, but leaves no room under 25 Mbit/s. Repairs on LANs gain 2 ms for 17% more packets.
- Two smaller ideas gained 1 to 3 ms, which is the spread between seeds, and were dropped: more repairs for writes on their way up, and holding a repair until the end of its batch.

## Not solved
At 10% loss the feed takes 27 Mbit/s. Bursts here advance packet by packet, so a real fade of several milliseconds would cost a fast feed more packets than these figures show.
