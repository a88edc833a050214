# A new mesh kept the slower of its first two clocks

**Found by** a model-run tester of the operator's tools.

**How it shows.** The founder's clock is right, and the first node that joins is a day behind. Writes are then timed a day early, though two more nodes with right clocks join. They keep their order. If the slow node joins last, nothing is wrong.

**Cause.** The first epoch sets the mesh clock from its members' wall clocks, and takes the lesser of two.

**Why two nodes cannot do better.** In one run it is Tuesday, and the joiner is a day behind. In another it is Monday, and the founder is a day ahead. Both nodes read the same clocks in both runs, which need different answers. Trusting the founder would only swap the run that fails, for the worse one: a write that is stamped in the future beats all until then. `TestAFounderWithAWrongClock` has that run.

**Fix.** Later nodes can tell. A node whose wall clock has never agreed with the mesh clock sends the host the correction, as soon as most known nodes agree with it (`role/member/wall.go`). Its disk keeps that fact. The mesh then has the clock that it would have had if those nodes had all met at once.

**Not chosen.** Any majority in a mesh's first hour. Clocks that jump, or a site that reboots with wrong ones, could then move a mesh whose founders had agreed. The first fix let only a founder do this, only forwards and only in its first run. So two wrong founders kept their clock for 6 hours, or for ever if one was the host.

**Cost.** If most clocks jump to one wrong time, and a new node joins with it too, the operator no longer has 6 hours to act. Writes keep their order and keys their time left, either way.

**Tests.** `founding-takes-the-slower-clock`, and `TestAMeshTakesTheTimeThatMostOfItsNodesJoinedWith`, whose four runs failed before.
