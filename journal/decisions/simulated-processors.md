# The simulator charges for processor time

**Problem.** On a real 32-core machine `tidewater` collapses at its first heal, with waits of 15 s. The simulator, where work took no time, merged the same load with a longest wait of 0.2 s.
So no test could show the fault that matters most, and each idea needed an idle machine whose speed varies by half.

## The design

| Choice | Why | Not chosen |
|---|---|---|
| Count work, and price it from one table (`test/sim/costs.go`) | A seed replays, on any machine | Timing the real calls: no replay, and none of the kernel's share, which is about 40% |
| The product counts what cannot be seen from outside: records joined, rows and bytes exported, steps, adverts, members walked and routed | A design that does less is charged less, with no change to the model | A price for each role or event, which would have to be refitted with each design |
| The loop uses `node.Rester` and `node.Pacer`, and the cores `mesh.Placement` | Rests, dozes, a checkpoint's sleeps and the drill's priorities cannot drift from the real ones | Copies of those rules |
| A pass takes effect when it gets a core, and its packets leave when its time is spent | Its cost is known only afterwards | |
| A disk job takes effect at once, and then spends its time in the pieces between its calls of the pacer | An import takes turns with the loop, as a real one does, with no goroutine | |
| A loop of its own (`test/sim/loop.go`), used only after `Charge` | Twelve storms had the same trace before and after | Zero costs on one loop for all, which would redraw every seed |
