# Increments wait over 5 s in a merge over a lossy satellite (open)

**Found by** a model-run tester of the fixes to merges (`test/cases/short-outage/satellite-merge-stalls-increments`). It is the cost of [having every increment ask](increment-in-a-merge.md).

**How it showed.** Under 4,500 increments a second, over 10 Mbit/s with a round trip of 700 ms and 5% loss, increments at the host's own site waited 6.2 and 7.4 s. Before that fix they waited 0.8 s.

**Likely cause,** not traced. One lost packet takes the other side's answer past its limit of 1 s. The write is refused, and its retry queues behind new first increments.

**Not fixed, and not undone.** The old bug gave a low total as its answer, and this one only waits. No fix was tried.
