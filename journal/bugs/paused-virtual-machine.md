# A paused virtual machine serves on its old proof (open)

**Found by** a model-run review, by reading. Some hypervisors stop a guest's boot clock during a pause.

**No fix exists while a read needs no round trip.** In one run a node gets a proof, and a read 1 ms later. In the other it is paused for a minute between the two, with all its clocks, and the island saves a write. The node has the same memory, clocks and packets in both, and must serve the first.

A step of the wall clock is no sure sign, since it comes only once something corrects that clock. Acting on it was not tried.
