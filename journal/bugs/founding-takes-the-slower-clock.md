# A new mesh kept the slower of its first two clocks

**Found by** a model-run tester of the operator's tools.

**How it shows.** The founder's clock is right, and the first node that joins is a day behind. Writes are then timed a day early, though two more nodes with right clocks join. They keep their order. If the slow node joins last, nothing is wrong.

**Cause.** The first epoch sets the mesh clock from its members' wall clocks, and takes the lesser of two.

**Why two nodes cannot do better.** In one run it is Tuesday, and the joiner is a day behind. In another it is Monday, and the founder is a day ahead. Both nodes read the same clocks in both runs, which need different answers. Trusting the founder would only swap the run that fails, for the worse one: a write that is stamped in the future beats all until then. `TestAFounderWithAWrongClock` has that run.

**Fix.** A third node can tell. A founder whose wall clock has been ahead since the founding sends the host the correction as soon as most known nodes agree with it (`role/member/wall.go`). It need not be the host itself.

**Not chosen.** Any majority in a mesh's first hour. Clocks that jump, or a site that reboots with wrong ones, could then move a mesh whose founders had agreed.

**Left.** If that founder restarts before a third node joins, or both founders are slow, the correction waits for 6 hours, with the `wrong_clock` warning.

**Test.** `founding-takes-the-slower-clock`, which was an open case.
