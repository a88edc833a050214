# Checking caches, and drills on real machines

## The checker assumed that every node holds what it has shown
Excusing waits in an island with no keeper was not enough. The checker also took any node that had served a read, or made a
write, to carry that write to every island it later joined. A cache carries nothing.

- Weakening every check for nodes that are ever caches would blind it on 90% of a large mesh. Not built.
- Chosen: a cache starts a new cohort whenever a keeper joins or leaves its island, and borrows what is due at all its keepers.
  With 20 million operations and one keeper in 11, a check takes 1.8 s and 2.4 GB, against 1.5 s and 1.9 GB with all keepers.
- Wrong guess: that a moved cache owes its new keepers' writes one `Lag` after the move. The model, with some nodes called caches,
  raised alarms in 3,000 seeds: its "caches" have records of their own, as do the hosts of an island with no keeper. With a
  merge's 30 s there are none, and the planted stale reads are still caught in 725 of 3,000 runs (755 before).

## Refusals that are counted apart
First only those that said `no keeper`. Then `backcountry` showed a 10.2 s outage that the checker had excused. A smaller run
showed the cause: a roaming client's `DEL`, refused because its token cannot be met there. The true islands now decide.

## Real machines
- The final reading is part of `load`, not a step of its own: "identical within 30 s" would otherwise time the operator.
- Generators must run where no fault strikes. A lost record makes every value that it wrote a phantom.
- Skew widens each operation. In the model, 80 ms of skew raises false alarms without that and none with it.
- Records are varints under zstd: 3,470,651 bytes for 330,359 operations.

## Reading every key
Four keepers of 2 million keys took 8.4 s, one first and then three together. Skipping the parse of answers equal to the
reference's gave 12.6 s on a machine with a load of 58, so it showed no gain and was dropped.
