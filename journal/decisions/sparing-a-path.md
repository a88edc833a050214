# Sparing a very thin or idle path

**Problem.** Two sites of two sent 39 to 44 kbit/s each way with no writes: four links' beats, and ten proofs a second. On 32 kbit/s even the host's site read nothing for up to 26 s.

Counting bytes by the function that sent them showed that a full path then got far more. In 2 s, on a path that carries 8 kB, one side sent 13 kB of a search's pings, 15 kB of repairs and up to 120 kB of repeats.
Once the links had dropped, probes and their answers alone took 45 kbit/s, so no handshake ever finished.

**Options.** Slower beats everywhere would slow every failover, and the main job's longest wait is at a split. So a link spares its path only on a sign: a long queue under a light feed, or a minute with no writes.

| Two sites of two, in virtual time | Before | After |
|---|---|---|
| Idle, each way | 39 to 44 kbit/s | Under 10 |
| 32 kbit/s and two writes a second: the far site's longest wait for a write, once settled | 13 to 33 s, or two hosts | 0.3 to 2.3 s |
| One value of 64 kB on 128 kbit/s: the far site has no reads for | 5.5 to 6.2 s, with the [new pacing](one-rate-rule.md) | 4.0 to 4.8 s |

**What failed.** With no repairs at all, a loss behind 1.5 s of others' queue held writes for 7 s, against 2.1 s. A slow path now gets one copy of each small message.

**Cost.** I forced sparing on under the scripts of breaks and second hosts, which have load. A split then waited 2.85 s, a one-way cut 4.0 s and the host's death 0.8 s, each over its script's limit. One brief meeting waited 6.05 s.
One script got a new host, since the longer beat hid a drop-out from the test for thin paths. That is mended.

**Left.**
- A fall from 20 Mbit/s to 32 kbit/s behind 3 s of queue takes 25 to 58 s to settle. A mesh that is founded over such a path did not form in 30 s.
- Behind 1.5 s or more of others' queue, the far site may serve no reads, since a proof is too old when it comes. Behind 3 s it confirms no write either, since a command has 2.5 s, and the host's site held reads for up to 15 s. That is still worse than a cut. Only a second host would serve it.

## The fall itself

`TestOpenAFallTo32KbitStopsTheFarSite`. The first reading of the queue comes 2.5 s after the fall. By then one side has offered 60 kB to a path that carries 4 kB a second, over a third of it pings. Spared, it still sends about 3.5 kB a second, a third of it repairs, so the queue takes 10 s to drain.

| The far site's longest wait behind 1 s of queue, five seeds | s |
|---|---|
| As it is | 6.8 to 10.9 |
| No repairs on a path that is known to be that full | 6.8 to 9.4 |
| Spare the path from the first late ack | 7.0 to 9.4 |
| Both | 6.7 to 9.4 |

Neither is kept. The queue is full within 0.2 s, before any ack can say so. At 64 kbit/s the same wait is 1.8 to 3.6 s.
