# Held writes ran out of time after a heal (partly open)

**Found by** drills of `tidewater` at half its load, beside 0.2.0.

**How it showed.** The heal that brings back the best node's site stopped writes for 5.2 to 6.8 s. On 0.2.0 it was 0.7 to 1.4 s.

**Cause.** A merge takes the processors, so a loop may step only every 30 to 80 ms, and an answer take a second.
The writes that the election had held then stayed at their keeper until they were refused, and began again. Three things kept them there:

- A new write that waited for its key's state was put back at the front of the [replay](../decisions/after-a-stall.md). It was not due yet, so it stopped all the older ones. In a test, 6 held writes went where 100 should have.
- The replay took a gap of 30 ms between steps for a new stall. On a busy node it so ran slower than the writes had come.
- A new epoch guesses its answer time from the round trip. So a keeper sent for about 130 ms, took its answers for overdue, and sent no more until the first came.

**Fix.** A write has one turn in the replay, and a replay that has begun goes by the clock.
Overdue answers are counted from the host's last proof, for up to 1 s. A write with less time left than the oldest request has waited is refused.

**Tests.** `TestTheBestNodesSiteReturnsToBusyNodes` has 36 simulated nodes that step every 40 to 80 ms. Its seed waited 5.5 s before the fix. Another seed passed before too, with 4.8 s.
`internal/order` has one test for each of the four changes.

**Figures.** 400 processes at half load, cut to that split and heal, in alternate runs. The fixed build also had every increment ask for its key, and did not yet have the last refusal.

| | Before | After |
|---|---|---|
| Longest wait at the heal | 6.3 (on a disturbed machine); 4.8; 2.7 s | 2.3; 2.4; 4.1 s |
| At the split | 5.4; 3.7; 3.6 s | 4.5; 4.4; 4.6 s |
| Uncertain answers at the split | 11,337; 3,067; 3,438 | 7,262; 7,456; 7,879 |

Three runs with ranges that overlap are weak evidence. In the simulator, with steps 50 ms apart and on one seed, 1,252 writes waited over 2.5 s before, 637 with the replay's two changes, and 413 with the proofs too.

**What the fix broke.** After the split, the oldest held writes were now sent just before their deadlines, and ended uncertain. The last refusal is for that.
On two seeds, a split of busy simulated nodes gave 792 and 775 uncertain answers without the proofs, 1,282 and 1,374 with them, and 594 and 734 with the refusal too. Its longest wait was 4.1 to 4.3 s in all six.
That was not drilled at full size, so the split's 4.5 s is not explained.

**Cost.** A keeper that hears proofs, and that the host cannot hear, sends for up to 1 s longer. Those writes may end uncertain.
On 26 nodes and 4 cores, the heal waited 1.9 and 1.3 s, against 0.9 and 1.0 s before. There too every increment had begun to ask.
`thin-host` saved 63 and 28% of its writes, against 83 and 27% before. Four cores cannot carry it, so that shows little.

**Wrong guesses.**
- The returning node's early epoch. With free processors, no write waited over 1.3 s, however far ahead of the incumbent's it opened.
- The incumbent. Without it the simulator's 1,252 late writes were still 852. The rule is unchanged.
- A chain of seven sites as the test. Its waits were near their floor, before and after.

**Still open.** On busy nodes an election, a first proof, a question about a key and the write itself each take about a second, in turn. So there is little slack, and the full load was not run again.
A keeper could ask for its keys while it waits for the proof. That was not tried.
