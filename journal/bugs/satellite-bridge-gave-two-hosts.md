# A break that a satellite bridges between two small nodes gave a second host

**Found by** a model-run tester of elections (`test/cases/one-host/satellite-bridge-two-hosts`).

**How it showed.** The radio between two sites failed, while a path of 600 ms between their lowest-ranked nodes worked throughout. Each run gave two hosts, 8 to 10 locks granted twice, and reads 6 s old.
At 300 ms it was 1 break in 7. At 200 ms, or with the dish at the sites' best nodes, it held.

**Causes, and fixes.** The side opened an epoch at 4.3 s, or never heard of the path.
- The pair put off its answer, or its greeting, for four round trips in favour of gateways that had no path. A side that has just lost its host now skips that on a long path, unless another of its hubs is searching.
- A link that one end greeted while the other was still in its view carried no word of its host. The other end took it for a side with a host, and held it shut for 3 s. Every greeting between sites now says.
- With over 12 absent nodes, the answer to the side's one round of probes could come after the election. The far end's probe now counts as contact, and is dialled back. That alone took 9 second hosts in 64 runs to none, on sites of 5 to 60 nodes.
- The limit of 4.3 s took no account of a join that was going well. A new long link to a lost node now gets five round trips after 3 s, while it is heard and has not failed before. Its gain was not measured by itself.

**Tests.** `TestABreakThatASatelliteBridgesAtALeafMakesNoSecondHost`, which has more timings with `-grid`, and `TestAProbeFromTheFarEndOfABridgeHoldsTheElection`.
Before, 54 of 144 runs had a second host, on round trips of 100 to 800 ms with the dish at one leaf or two.

**What failed on the way.** Taking up the answer at once mended only pairs of two leaves. A gateway that had dialled a leaf then waited to greet it.

**Cost.** A join that starts late on a long path can keep writes waiting for over 5 s. The side gives it up after 7 s at most.

**Still open.** Low-ranked nodes find each other only by the sweep.
- A break of 1.9 s that ends on a satellite between two leaves gave a second host in 3 runs of 10, and one of 1.5 s in none (`test/cases/one-host/short-break-ends-at-leaves`).
- If both sides have over about 100 nodes, neither's sweep is sure to come to the pair in time. That follows from the rates, and was not run.
