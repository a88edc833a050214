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

Cores form groups of four, as in a drill. Each group has one queue, fair by weight, with slices of 1 ms.

## Where the prices come from

All were measured on real processes of the last release, on busy virtual machines, with the kernel's share.

| Task | µs | Source |
|---|---|---|
| Wake-up; sync | 27; 155 | A bare program that only receives, decrypts, appends and syncs |
| Pass; packet, each way; its bytes | 8; 7; 0.002 | Profiles of a follower and a relay at 30,000 writes a second, over their counts of passes and packets |
| Step of the view, election and roles | 8 | A prototype that skipped them saved 9% of a cache's 54 ms, in 487 passes |
| A pass after a sleep of 3 ms or more | 50 | **Fitted** to the row with a tenth of the load |
| An app's send; each key | 60; 2.5 | The caches' profile in `tidewater`: 4.6 cores for 65,000 sends and 300,000 keys. It was 70; 4 before [one poller](one-poller.md), with all of Go's scheduler. The split between the two is a guess |
| Record ordered; joined | 4.5; 2.2 | The host's profile less a follower's; the keepers' 1.9 cores of applying and 0.5 of the collector |
| Row read; byte exported | 0.1; 0.019 | A list of keys took 0.2 s over 2 million rows; a checkpoint took 1.1 to 1.8 s for 67 MB |
| Advert; member of a view; of a tree | 10; 1.35; 0.37 | A profile of a split and a heal on 400 simulated nodes, over the counts |

Two more numbers describe the machine. Nodes got 22.8 of its 32 cores when it was full, so 9.2 are set aside. And all prices are multiplied by 1.3, which is **fitted** to the last row below.

## How well it fits

400 nodes, no faults, 3 s, one seed. Figures are the cores of keepers; of caches. Each measured row is one run too.

| Writes/s; reads/s | Measured | Model, × 1 | Model, × 1.3 |
|---|---|---|---|
| 40; 40 | 1.9; 2.7 | 1.5; 1.5 | 1.9; 2.0 |
| 3,000; 30,000 | 6.4; 11.2 | 5.5; 11.1 | 5.4; 14.0 |
| 40; 300,000 | 4.5; 13.3 | 3.5; 13.0 | 3.2; 16.6 |
| 30,000; 40 | 8.8; 13.2 | 8.8; 10.7 | 9.4; 12.0 |
| 30,000; 300,000 | 9.6; 13.2 | 8.1; 14.1 | 9.4; 13.4 |

No one factor fits all rows. At 1.3 the worst misses are 29% low and 25% high. The last row's sum proves little, since a full machine gives the nodes what it has; only its split is the model's.

`tidewater`'s first split and heal, at × 1.3, with the middle of the split made in bulk. One seed each. The second and third rows, and the run of 20 s, came before the app port's turn was bounded.

| | Longest wait at the split, s: measured; model | At the heal | Model, after the heal |
|---|---|---|---|
| 400 nodes, 32 cores | 4.3; 4.1 | 15.2; **13.5** | Still getting worse when the run ended, at 15 s. In a run of 20 s, all reads were refused by then |
| 96 nodes, 32 cores | 3.7; 3.7 | 1.5; **4.0** | Calm after 9 s, with no write unsaved. Keepers took 13.2 cores before the split, against 13.3 |
| 400 nodes, 128 cores | not measured; 3.7 | not measured; **0.5** | Calm after 5 s |
| 400 nodes, 32 cores, at × 1 | 4.3; 3.8 | 15.2; **2.4** | Catching up when the run ended, at 11 s |

So the model has the real collapse and its two exceptions, but only with the fitted factor, and it is too hard on 96 nodes. Use it to rank designs, and confirm on a real machine.

## What drives the collapse, in the model

1. Caches doze until the machine is just full. The host's loop then runs 40% of the time, and waits for a core for 53%.
2. The heal adds parcels and questions. From its first second that loop is never idle, and the mesh saves about 25,000 of 30,000 writes a second.
3. The imports come after 7 s, on top of that backlog, and take cores from the caches. Saves fall to 15,000 a second, and waits pass 5 s.
4. Keepers fall behind and serve through others. Only after 18 s do nodes drop out of views.

| Costs taken away | Longest wait in the 15 s after the heal |
|---|---|
| None | 13.5 s |
| Adverts, views and trees | 12.0 s |
| The steps of the view, election and roles | 11.7 s |
| Rows and exports: checkpoints, lists and the building of parcels | 9.6 s |

No one of these is the cause. What the others give up, the dozing caches take. Of the caches' 13.4 cores, apps' sends and keys are 7.3, wake-ups and cold passes 4.4, and packets 0.8.

## What it leaves out

- The app port is a price, not a count, since the simulator does not run it. A cheaper port needs a new measurement.
- Work with no counter: rechecks of held writes, a keeper's reads for its caches, the check of a parcel's chunks, and a start's replay.
- A cheaper way to do a counted thing is charged the same, until its price is changed.
- The emulator and the load are never late, and take the same cores at any load.
- The store starts empty, so a list of keys reads fewer rows than among 2 million.
- Real caches spent 0.9 cores on views with no fault, and read in 35 ms. The model's spend none there, and read in 20 ms. Its scheduler is probably fairer than Linux's, which has a queue for each core.

## What failed

- **The first prices had no collapse.** With no checkpoints, 1.75 µs a join and no factor, the heal's longest wait was 0.6 s on 26.7 cores and 0.9 s on 22.8. Keepers took only 6.9 cores.
- **An unbounded turn for the app port.** A starved cache then spent seconds on commands between two passes. Go preempts after 10 ms, and so does the model.
- **More overload does not mean more churn.** On 72 nodes and one core, members changed on every seed at × 2.5, and on none at × 3 to × 6, though each node still had 6 to 14 new views. I did not trace why.
  So CI's test shows the fault only in a narrow band. Before calling it fixed, try other factors.
- **Forming 400 nodes took 119 s.** Starving them at the start, for fewer views, still took 73 to 95 s. Starting each site's best three first, and giving the rest only seeds on their LAN, takes 12 s.

A run from the split to 15 s after the heal takes about 6 minutes and up to 15 GiB. About 85% of the time is the product's own code, so a much faster run would need several threads.
