# A side parted from a path that was serving it

**Found by** the known issues, a model-run tester of the mesh (`test/cases/short-outage/visitor-stops-parting`), one of elections (`test/cases/short-outage/far-flap-waits-over-5s`), and a sweep of storms (210000085, 210600815, 310101770).

**How it showed.** With a 20 ms radio down for 1.5 s and up for 0.5 s, the camp got a host of its own, though it had saved writes in every meeting. Both sides then granted the same locks.
Other timings, and a node with the far site's name on this side, stopped a camp for 7 to 37 s.

**Can parting go?** No. A node cannot tell a path that will never again stay up for a round trip from one that is about to mend. In the first run it must elect within 5 s, and so it elects in the second too.
With parting deleted, 57 of 160 timings with breaks of under 2 s stopped the camp for over 5 s, most for the whole 16 s of flapping. Links that outlive every such break made that 56.
So the invariant is: a side has a second host only after 2 s out of contact, in all, and only when it has been unserved for so long that nothing else keeps the 5 s.

**Causes, and fixes.**
- A meeting counted as service only after 0.4 s and a round trip of proofs. On a path of up to 150 ms the first proof now counts. On a longer one, a break that outlasts a write's time starts the count anew, and a copy that follows too far behind to answer is unserved.
- Each break dropped the link, and the meeting went on taking up the feed. A short link that has just come back now outlives the next breaks.
- Whether to part was decided by counting failures, with five special cases, and by site names. Each node now adds up the silences of its link in the tree.
- A parting from one dead node cut the wait for any later split, and held other sites' links shut. It now concerns only the nodes that left with the one that it names.
- The hold-down kept a link shut that had worked while the view lost its node, and began anew when a side closed a link itself.
- Nothing told an operator that a site answered and was kept out. The warning `held_off` does.

**Figures.** In virtual time, before the last tuning and the [shorter wait](../bugs/split-wait-outlasted-held-writes.md); two seeds each of breaks and meetings of 0.2 to 4 s, on round trips of 20 to 700 ms:

| Of 450 runs | Before | After |
|---|---|---|
| A second host, among the 250 with breaks of under 2 s | 85 | 68 |
| A side goes over 5 s with no read or no write | 29 | 10 |
| The longest wait of an app that waits for each answer | 13.5 s | 8.4 s |

**Tests.** `TestAShortPathThatKeepsBreakingMakesNoSecondHost`, `TestASideThatHasPartedSaysSoUntilThePathIsSteady` and those in `view/flaps_test.go`.

**What failed on the way.**
- Long links that outlive breaks gained nothing, and kept a lost site in view for longer. So did sending on while no ack comes, and repeating after one break.
- Starting the count of service anew at every gap of 0.4 s shortened waits, and parted sides that were being served.
- Counting shorter meetings as service on 300 ms too left 2 seeds of 40 with no write for 5.5 s.
- A link that its peer had dropped first did not outlive the next break, nor did one that was doubted for the sake of another. Half of the seeds on 20 ms then still parted.
- A new link on a 1.6 s path passed for silent. A side now gives a slow join its time.
- A link that was heard again, and had no ack yet, passed for steady, so the sides merged between two breaks.

**Cost.** A real split within 3 s of a short break shows after 2.1 s, not 0.6 s, and the host's side may hold reads for 1.5 s of that. Each node looks at its links 20 times a second.

**Still open.** Meetings too short to serve a side give it a host. On 300 ms that is under about 1 s after a break of 1.5 s. The sides then stayed apart for 3 s, even if that break was the last; that is [shorter now](../bugs/flapping-path.md#two-hosts-for-3-s-after-the-path-had-mended).
