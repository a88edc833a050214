# Keys that were stolen once opened a link for life, and a snapshot could repeat nonces

**Found by** a model-run census of this journal; see [link-keys.md](link-keys.md).

**How it showed.** In tests. A listener with one copy of a node's memory followed every later key, and every sequel. Two copies of a session that drew the same random numbers sealed different packets under one nonce.

**Cause.** Nothing new entered the keys after the handshake. A nonce's salt rested on the kernel being told of a resume.

**Fix.** Every 10 minutes the ends exchange X25519 keys inside the session (`link/rekey.go`), so no duty ends, which was why a new handshake had been rejected. The time is carried through sequels, so a link that keeps breaking does it too. A salt now includes a keyed hash of its packet, and the loop's generator takes in the boot clock's nanoseconds.

**Tests.** `TestKeysThatWereStolenOnceSoonOpenNothing` and `TestTwoCopiesThatDrawAlikeSealOtherPacketsUnderOtherNonces`. The generator's seed has none.

**Cost.** Two packets of about 65 bytes for each link every 10 minutes, and one XXH3 of each packet sent. A link to 0.4.0 keeps its keys.

**Left.** The same thief has the mesh's secret, and can join until that is changed.
