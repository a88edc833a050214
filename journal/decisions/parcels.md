# Backlog moves as named parcels, relayed before they are whole

**Problem.** A merge must cost what its changed keys cost, resume after a cut, and never leave a token
that cannot be served. A transfer of changed keys skips overwritten records, so half of one corresponds
to no frontier at all.

**Options, on paper.**

1. Apply keys as they come. Then a node shows states that its frontier does not cover, and tokens lie.
2. Show a backlog only when whole, and pass it on afterwards. Each of up to six site hops then waits for
   the one before: about 2 s a hop for 200,000 keys.
3. As 2, but a parcel has a name and a stated meaning (to a holder of *these* records it adds *those*), so a
   node can serve its chunks while it is still getting them, and anyone who has it can resume it.

**Chosen: 3.** The store is always exactly the join of its frontier. In the baseline's district runs a
merge was visible on all 60 nodes after 2.4 to 2.8 s. Gaps from the last 4 s are filled with the batches
themselves, because only batches carry answers.

**What failed.**

- Offers listed what a node had *accepted*. A host accepts a batch before it publishes it, so its children
  kept asking for parcels of two records. It showed as writes hanging for 2.5 s in calm.
- After a heal the tree first crosses a link by whichever pair comes up first. Transfers that began on that
  edge stayed and shared a 3 Mbit/s link with their replacements; 7 of 10 seeds of the thin-link test
  failed. Cancelling detours left 7 of 30. Counting incoming parcels as held left 4 of 50. Letting an edge
  settle for 300 ms, and asking one peer at a time, left 0 of 70. The price is 0.3 s on every merge.
- Counting incoming parcels as held let two parcels each build on the other, and they were fetched for
  ever (seed 266). A whole parcel now counts only if what it builds on is coming too.
