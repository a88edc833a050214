# Huge pages only at the start

**Problem.** After a round of fixes, `tidewater`'s longest waits were 6.76, 6.86 and 5.09 s, against 4.0 to 4.7 s before it. One of the fixes had [removed huge pages](../bugs/huge-pages-froze-a-node.md), whose making froze running nodes. The drill has no processor time to spare, so a few percent matter.

All runs here had 32 cores of a virtual machine whose kernel gives huge pages only on advice (`madvise`). A *short run* is 72 s of `tidewater`'s mesh and load, in which `base` leaves and returns twice. *Stolen* is the processor seconds that the machine waited for its physical host.

## What the fixes had added

| Suspect | What was found |
|---|---|
| A new decision, timer or round trip in a heal | None. `ProcessorFigures` gave 3.56 s for the split and 1.38 s for the heal before the fixes, and 3.57 and 0.99 s after. Packets and passes were no more. In real runs of both, the new epoch opened within 0.5 s |
| Pulls of keys | By reading, they begin only in a merge of over 25 s |
| A link that takes a starved node's delay for others' traffic | That rule did not fire once in five short runs |
| Work in each pass | The simulator's own processor time rose 1%. The largest new parts, `Store.Await` and the broker's turn, are 0.3% each, and stay |
| The text of a version | It had come to take two calls of `fmt`: 820 ns, from 550. Versions took 1.2% of the nodes' time in a profile of 14 real nodes. The text is now made by hand, in 170 ns |
| Huge pages | 3 to 4% of a cache's time; see below |

**Wrong guesses.** The first heal had seemed 0.9 s slower in every new build. More runs gave it 1.6 to 5.1 s after the fixes, and 3.6 s twice before them, so that was noise. Two pairs of runs of 14 nodes showed 8% more time in nearly every function. Two further pairs showed none.

## Ways to get the pages

The variants ran in one run, on about 60 caches each. The figures are a cache's processor seconds in two short runs, and its MiB in huge pages at the end.

| Way | Seconds | MiB | Judgement |
|---|---|---|---|
| None | 2.045; 2.200 | 0 | |
| `MADV_COLLAPSE` in rounds, as in 0.4.0 | 1.990; 2.110 | 11 | It freezes nodes |
| `MADV_HUGEPAGE` on the whole heap, for good | 1.987; 2.135 | 13 | Any page fault may then wait for compaction. Keepers gained under 1%, and kept 18 to 43 of their 230 MiB huge |
| That, and a collapse of the first pages at the start | 1.968; 2.117 | 15 | Likewise |
| The drill collapses each heap once, before the load | 1.955; 2.074 | 12 | The best figure. But it needs a privilege, helps no other crowded machine, and changes the test where the product had changed |
| The node collapses 10 MiB at its start | 1.995; 2.112 | 9 | The pages last. But a collapse waits for every core, and that would delay a start |

The program's text was never in huge pages on that machine, so the gain had been the heap's alone.

**Chosen.** Before it opens a port, a node finds where its heap will grow, advises huge pages there, touches them, and takes the advice back. That is an ordinary page fault, which waits for no other core's worker. It may wait for compaction, so the node begins no further page after 250 ms. A running node asks for nothing.
Go must first have given those addresses back. Otherwise it counts them as idle memory, and breaks them up at once.

| Pages, in one short run | 0 | 4 | **6** | 9 |
|---|---|---|---|---|
| A cache's seconds | 2.203 | 2.158 | **2.129** | 2.136 |
| Its MiB, without the program | 19.4 | 20.8 | **21.4** | 23.3 |

**Is that a fair part of the product?** Its gain is known only for a crowded machine, which mostly means the drill. But it knows nothing of the drill, and it gives a node only a part of what a kernel that is set to `always` gives unasked.

**Cost.** A node cannot know at its start whether it will be crowded, so each takes the pages: 2 MiB more for a busy cache, and at most 12 for an idle one. A start can take 250 ms more, plus one page's fault. Pages that Go breaks up later stay small, as nearly all of a keeper's do.

## Waits

Short runs, in seconds. The second split comes a few seconds after the host has moved back, which is harder than any in `tidewater`.

| Build | Stolen | Splits | Heals |
|---|---|---|---|
| Before the fixes | 5 | 3.95; 5.10 | 3.55; 2.69 |
| That without huge pages | 74 | 4.51; 7.39 | 3.59; 4.07 |
| After the fixes | 79 | 4.63; 7.97 | 4.36; 11.79 |
| | 2 | 4.49; 5.21 | 4.75; 3.76 |
| | 3 | 4.43; 5.32 | 1.64; 3.66 |
| That with the pages of 0.4.0 | 27 | 4.97; 5.65 | 2.27; 3.70 |
| That with six pages at the start | 20 | 4.54; 5.67 | 2.23; 4.32 |
| | 4 | 4.03; 4.92 | 2.21; 2.90 |

All of `tidewater`, in the order of the runs. *Now* has the six pages and the cheaper versions.

| Build | Stolen | Longest wait | `base` leaves | `base` returns | Keepers' and caches' seconds | Promises |
|---|---|---|---|---|---|---|
| Now | 637 | 12.63 | 7.44 | 6.77 | 2,228; 2,167 | Waits broken |
| Before the fixes | 34 | 5.21 | 5.21 | 3.25 | 2,185; 2,252 | Waits broken |
| Now | 7 | 4.48 | 4.48 | 3.80 | 2,234; 2,271 | Kept |
| Now, with later fixes | 328 | 6.06 | 6.06 | 4.31 | 2,286; 2,209 | Waits broken |
| The same | 11 | 5.54 | 5.54 | 3.47 | 2,223; 2,293 | Waits broken |
| Before the fixes | 486 | 11.86 | 5.16 | 5.76 | 2,137; 2,170 | Waits broken |
| Now, with later fixes | 23 | 5.20 | 4.72 | 5.20 | 2,225; 2,310 | Waits broken |

**The promise of 5 s is not won back.** Of the three runs with little stolen, one kept it, and two had 2 and 8 writes over it. The one such run of the older build had 4. Against that run, keepers and caches still take about 2% more time.
One build's waits differ by more than the builds do. So the pages' gain in processor time is shown, but their effect on the waits is not. The drill still has no margin.

In turn with 0.4.0, a later build kept every promise in 0 of 3 runs, and 0.4.0 in 2. Its longest waits were 5.31, 5.13 and 5.21 s, against 8.46, 4.26 and 3.83 s. It took 3 to 4% more processor time, and its first split waited 4.55, 3.62 and 4.51 s, against 3.5 s. So the pages did not end the regression, and the rest of its cause is not known.
