# A replaced value was listed in a merge of three islands (open)

`TestAThreeWaySplitHealsInEveryOrder` in `test/drill/faults` fails now and then on a busy machine: 2 of 40 run side by side, 0 of 8, 0 of 64 with extra logging, and once in the whole package. Each side sets a key twice. The host then lists `early in c-1`, which its own island had replaced, and that stays in the history beside `last in c-1`. All three failures were in the first order, where `c` joins just after `a` and `b` have met. No value is lost.

`storage/store/passing.go` should hold such a loser back until the rest of its log has come. A guess, not checked: `c`'s log is already in `named`, but not yet in `coming`, which has only what is in reach. Whether the last release does the same is not known.

**A wrong step.** I took the test's polling for the cause, and made it await the counter first; 40 of 40 then passed. A second reader showed that the manual promises what the old test checks. The test is as it was, and now logs what it was given. **So it can fail in CI until this is fixed.**
