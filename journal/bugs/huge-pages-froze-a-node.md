# A node on a busy machine froze itself for up to 14 s

**Found by** a model-run tester of the core, with ten nodes under light load and no fault, while the machine's other cores were busy.

**How it showed.** The host stood still for 7.2 s, three times in a row, and another node for 14.3 s. A `GET` waited 7.2 s, and the island split under two hosts. 0.4.0 has it too.

**Cause.** A loop that kept waking late had the kernel put the program and its heap in [huge pages](../decisions/cold-passes.md), by `MADV_COLLAPSE`. That call holds the process's memory lock while it waits for a worker on every core, under a lock that the whole machine shares. The kernel's stacks showed five nodes queued there at once, with Go's next `mmap`, and then every page fault, behind it. So it struck just when processors were short.

**Fix.** The code is gone. With huge pages turned off for the process, the tester saw no freeze.

**Test.** `TestTheProductAsksForNoHugePages`, which only looks for the call. A test of the freeze would have to stall the whole machine.

**Cost.** Huge pages had saved caches 3 to 6% of their processor time on a crowded machine.
