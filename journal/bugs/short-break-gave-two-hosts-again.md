# Breaks of just under 2 s gave a second host again

**Found by** a model-run tester of the [shorter wait](split-wait-outlasted-held-writes.md) (`test/cases/one-host/short-break-to-satellite-two-hosts`, `one-host/crash-then-short-break-two-hosts`).

**How it showed.** A break of 1.92 s ended on a satellite, or one of 1.93 s came 0.25 s after the host's crash. 15 to 17 locks were granted twice, and reads were up to 4.5 s old.

**Causes, and fixes.**
- A side elected 2.2 s after the break, before a satellite's first packet could come. It now waits 2.45 s, and lost peers probe each other every 50 ms, not 100.
- The last proof dated the break, but a crash ends the proofs too. Each advert now says when a link that its node has lost last worked, and the later of the two counts.
- A lost peer's probe counted until 2.2 s after its link dropped. A crash makes the other links drop early, so that ran out before the answer came. It now counts for 3 s from when the link last worked.

**Tests.** `TestABreakThatEndsOnASatelliteAtTheLastMomentMakesNoSecondHost` and `TestAShortBreakAfterTheHostsCrashMakesNoSecondHost`.
Over breaks of 1.75 to 1.99 s and round trips of 40 to 800 ms, 99 of 168 runs had a second host before, and none of 336 after.

**Wrong guess.** This was thought to need the old wait of 3 s. The lost peer's probe needs only one way of the path.

**Cost.** A real split stops writes for 0.25 s longer: 2.55 s in `district`, in virtual time, where it was 2.30 s. So the writes that were held from its start can run out of their 2.5 s. It has not been run at 400 nodes.
An advert has one more byte. Of 512 timings of a flapping path, with one seed each, 39 stopped a side for over 5 s, and 34 before. All have round trips of 300 or 700 ms, where the mean wait is unchanged.
