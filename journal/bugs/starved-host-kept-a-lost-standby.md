# A starved host kept a lost standby for 5 s

**Found by** `TestCollectionsUnderChaos`, seed 9, once [new messages](../decisions/offsite-ok.md) had changed that run.

**How it showed.** The host ran only every 200 ms, and its standby was cut off. Writes waited 6.1 s.

**Cause.** A node blames no peer for its own stalls, so the link took 5.3 s to drop. The third node had lost the standby after 0.7 s, but only a witness of the same site counted.

**Fix.** Another site's word counts too, for a host or standby of this site that has acked nothing for 400 ms (`doubtLost` in `internal/mesh/view/island.go`).

**Test.** `TestAStarvedHostTakesAnotherSitesWordThatItsStandbyIsLost` fails without it.

**Cost.** A few pings on idle links when a site's radio fails.
