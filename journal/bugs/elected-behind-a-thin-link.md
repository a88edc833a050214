# A keeper that had just left the feed became the host

**Seen.** In `TestThinLinksThatComeAndGoAmongOtherFaults` the host restarted 0.7 s after a link had narrowed. The next best node was behind that link, and still ready, so it was elected. The other sites' writes waited 5.08 s.

**Fix.** A node that is elected while it serves through another site of its island counts as lapsed until it has caught up. In that run the next node called its epoch 0.3 s later.

**What failed.** Lowering the standing as soon as a node leaves the feed. A write across the link then took 1.1 s instead of 0.35, and two other scripts failed. Letting the site's other keepers stand down too added an election after a cut.

**Left.** `TestAKeeperThatCrashesBehindAThinLinkDoesNotGoBackOnItsWrite` passes by its timing. The restarted site refuses most writes until the heal, so the heal and a parcel must take under about 1.25 s, and one seed took 1.34.
`TestASiteThatRestartsInAMergeServesItsOwnKeys` once had a read's answer held for 0.9 s on its lossy link. Neither is mended.
