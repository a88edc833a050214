# A node on a busy machine froze itself for up to 14 s

**Found by** a model-run tester of the core, with ten nodes under light load and no fault, while the machine's other cores were busy.

**How it showed.** The host stood still for 7.2 s, three times in a row, and another node for 14.3 s. A `GET` waited 7.2 s, and the island split under two hosts. 0.4.0 has it too.

**Cause.** A loop that kept waking late had the kernel put the program and its heap in [huge pages](../decisions/cold-passes.md), by `MADV_COLLAPSE`. That call holds the process's memory lock while it waits for a worker on every core, under a lock that the whole machine shares. The kernel's stacks showed five nodes queued there at once, with Go's next `mmap`, and then every page fault, behind it. So it struck just when processors were short.

**Fix.** Nothing collapses pages any more. With huge pages turned off for the process, the tester saw no freeze. A node now gets a few by ordinary page faults, [before it opens a port](../decisions/huge-pages-at-the-start.md).

**Tests.** `TestARunningNodeAsksForNoHugePages` reads the source: no collapse, and no advice but in a node's first step. `TestNoPageFaultWaitsForAHugePageAfterTheStart` asks the kernel that none is left standing, and `TestASlowHugePageIsTheLast` bounds the start. A test of the freeze would have to stall the whole machine.

**What the first fix broke.** It removed the pages altogether. They had saved caches 3 to 6% of their processor time on a crowded machine, and `tidewater` then waited up to 6.9 s in three runs.

**Cost.** Up to 12 MiB for each node, and a start that may take about 250 ms more.
