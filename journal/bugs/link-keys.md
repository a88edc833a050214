# A link kept one root key for life, and a snapshot repeated its nonces

**Found by** a model-run review of the design, from the code. Neither was shown on processes.

**Cause.** Each 2^24 packets had a key of their own, but all came from a root that stayed in memory. So a stolen node opened all that had been recorded of its present links, which can be months. And the nonce was the packet's number, so two machines that went on from one snapshot sealed different packets under one nonce.

**Fix.** Each key gives the next by a one-way step, once a minute, and is then dropped (`link/keys.go`). A packet ends with 31 random bits, which are part of its nonce, and a bit that says which key it has. The loop reseeds its generator from the kernel at each turn. The generator is in the process's memory, so without that both copies would draw the same salts, and the same handshake keys and origins too.

**Tests.** `TestANodesKeysOpenNoneOfItsEarlierTraffic` and `TestTwoCopiesOfASessionShareNoKeystream`. The reseeding has no test, since no test here can copy a running machine.

**Cost.** Four bytes a packet.

**Left.** Go does not wipe freed memory, so a dropped key lasts until its memory is used again. A hypervisor that does not tell the kernel of a resume leaves both copies with the same random numbers for a while.

**Option that lost.** A new handshake every few minutes would also lock out a thief who later lost the node. But a duty lasts for one link session, so each would be an election.
