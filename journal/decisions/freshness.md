# Proofs are pushed down the tree, and restated on each child's clock

**Problem.** A read may be at most 2 s stale, with no clocks to compare, and the host must not pay for
each node.

**Options, on paper.**

| | Host's work | Age of a proof at depth d |
|---|---|---|
| Each node sends a nonce to the host (the design) | grows with nodes, unless merged on the way | a round trip |
| Each node polls its parent | constant | d polling periods, about 0.7 s at depth 7 |
| The host pushes; each parent restates the time | constant | one way down, plus one way up |

**Chosen: push.** A child sends its clock reading twice a second. The reading was taken before it
arrived, which bounds the offset from one side, and that is the only side that matters.

**What a node must hold** took longer to get right than the clocks.

- "Everything the host holds" refuses reads for the length of every merge. "Only this epoch's writes" lets
  a lagging node turn fresh at a host change. So a node owes all that the epoch took over, less what
  belongs to other islands.
- Only a node that has kept up with a working island gets that exemption. My first rule gave it to a host
  that woke from a pause, since its old epoch looked like an island of its own.
- A debt is tied to the process that reported the records, and ends when that process leaves the view.
  Otherwise a merge that is cut short leaves nodes waiting for ever.
- A node that starts a new copy accepts only proofs from after that. Seed 57 had a promoted cache meet a
  proof from when the store was empty, and answer "no such key".

In the baseline's district runs 0.005% of reads were refused, about as many as the roaming clients that
took a token across the split.

The rules for what a node must hold were later replaced; see [the read barrier](read-barrier.md).
