# A new mesh takes the slower of its first two clocks (open)

**Found by** a model-run tester of the operator's tools.

**How it shows.** The founder's clock is right, and the first node that joins is a day behind. Writes are then timed a day early, though two more nodes with right clocks join. They keep their order. If the slow node joins last, nothing is wrong.

**Cause.** The first epoch sets the mesh clock from its members' wall clocks, and takes the lesser of two.

**Why two nodes cannot do better.** In one run it is Tuesday, and the joiner is a day behind. In another it is Monday, and the founder is a day ahead. Both nodes read the same clocks in both runs, which need different answers. Trusting the founder would only swap the run that fails, for the worse one: a write that is stamped in the future beats all until then. `TestAFounderWithAWrongClock` has that run.

**Not tried.** A young mesh could correct its clock as soon as most nodes disagree with it, in place of after 6 hours. That wait also keeps a few wrong clocks from moving a running mesh.

**Test.** The open case `ops/founding-takes-the-slower-clock`.
