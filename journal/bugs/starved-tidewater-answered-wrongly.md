# A starved run of `tidewater` broke three promises about answers

**Found by** the drill's checker, in one run of three on 85fe3df4.

**How it showed.** The virtual processors waited 870 s for the physical machine, and the load ran up to 1.4 s late. Writes waited up to 16.6 s.
`one-order` broke 465 times, `session-forward` 10 and `fresh-reads` 5,042. The other two runs waited under 10 s for the machine, and kept every promise.

**Cause.** Not traced, and the run's record was not kept. On 0.4.0 a surge on starved cores once broke `fresh-reads` and `one-order` too, so it may be old. A regression is not ruled out, nor is a fault of the checker.

**Fix, test and cost.** None yet. First repeat it on too few cores with `--dir`, on both releases.
